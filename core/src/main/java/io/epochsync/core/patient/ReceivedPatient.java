package io.epochsync.core.patient;

import java.util.List;

/** A patient that has arrived at a team, in chunks or as one image. */
public record ReceivedPatient(CopySummary summary, PatientContent content) {
  /**
   * Decodes the image only if it has the format of feature level 1. Any other is of a new patient.
   * Only a new patient arrives as a home, which has no mirrors yet.
   */
  public static ReceivedPatient unpackTransfer(PatientCopy.Transfer transfer, long contentId) {
    LegacyImage image =
        LegacyImage.hasFormat(transfer.image()) ? LegacyImage.decode(transfer.image()) : null;
    return new ReceivedPatient(
        new CopySummary(
            transfer.role(),
            transfer.role() == PatientCopy.Role.HOME
                ? transfer.assignment().withOnlyHome()
                : transfer.assignment(),
            image == null ? 0 : image.version(),
            transfer.keyHorizonMillis(),
            image == null ? List.of() : image.listHeldWrites(),
            image == null ? List.of() : image.listPurgedRecords()),
        new PatientContent(
            contentId,
            transfer.image(),
            image == null
                ? PatientImage.readRecordBytes(transfer.image())
                : image.records().getByteCount()));
  }
}

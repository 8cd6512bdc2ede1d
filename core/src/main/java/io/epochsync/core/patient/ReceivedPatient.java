package io.epochsync.core.patient;

import java.util.List;

/** A patient that has arrived at a team, in chunks or as one image. */
public record ReceivedPatient(CopySummary summary, PatientContent content) {
  /** Decodes the image only for a handoff of feature level 1, and not for a new patient. */
  public static ReceivedPatient unpackTransfer(PatientCopy.Transfer transfer, long contentId) {
    PatientImage image =
        PatientImage.isCompressed(transfer.image())
            ? null
            : PatientImage.decode(transfer.image(), PatientImage.Scope.RECORDS_AND_LEDGER);
    return new ReceivedPatient(
        new CopySummary(
            transfer.role(),
            transfer.assignment(),
            image == null ? 0 : image.getVersion(),
            transfer.keyHorizonMillis(),
            image == null ? List.of() : image.getLedger().listHeldWrites(),
            image == null ? List.of() : image.getLedger().listPurgedRecords()),
        new PatientContent(
            contentId,
            transfer.image(),
            image == null
                ? PatientImage.readRecordBytesBound(transfer.image())
                : image.getRecords().getByteCount()));
  }
}

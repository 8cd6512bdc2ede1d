package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Operations;

/** Checks that no page of the export is sent with data whose purge is acknowledged. */
public record ExportChecker(Checkers checkers) implements ResponseChecker {
  public static ExportPage decodePage(GatedResponse response) {
    return ExportPage.CODEC.decode(((GatedResponse.Document) response).body());
  }

  @Override
  public FenceChecker checkResponse(GatedResponse response) {
    FenceChecker fence = new FenceChecker(checkers, "a page of the export");
    for (ExportRecord record : decodePage(response).records()) {
      if (record.event().hasValues()) {
        fence.addPatientData(
            record.event().getSubject(),
            record.event() instanceof ExportEvent.Entry event
                ? event.entry().operations()
                : Operations.EMPTY);
      }
    }
    return fence;
  }

  @Override
  public void checkRefusal(ApiException refusal) {}
}

package io.epochsync.core.access;

import java.util.List;

/**
 * What a patient's home found when it purged records.
 *
 * @param hasRemovedData whether one of the records existed and had not been purged before
 * @param missingRecords the records that neither the chart nor a held write has ever had, and that
 *     no earlier purge has named
 */
public record PurgeFindings(boolean hasRemovedData, List<String> missingRecords) {}

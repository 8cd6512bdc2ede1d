package io.epochsync.cluster.control.state;

import io.epochsync.core.model.RecordCodec;
import java.util.List;

/**
 * What keeps a running node from taking part in a group.
 *
 * @param hasDiskShortage see {@link io.epochsync.cluster.spi.DataPlane#hasDiskShortage}
 * @param isDiskFull whether its log takes only the entries that cannot commit without it
 * @param isDiskHung whether the disk of its log or of its store does not respond
 * @param unreachableNodes the peers that have not answered it for several seconds, or whose links
 *     are slow or flapping
 * @param longUnreachableNodes those of them for which that has lasted for the replacement timeout
 */
public record NodeFaults(
    boolean hasDiskShortage,
    boolean isDiskFull,
    boolean isDiskHung,
    List<Integer> unreachableNodes,
    List<Integer> longUnreachableNodes) {
  public static final NodeFaults NONE = new NodeFaults(false, false, false, List.of(), List.of());

  static final RecordCodec<NodeFaults> CODEC = RecordCodec.of(NodeFaults.class);

  /** Returns whether the disk may keep a new replica from catching up. */
  public boolean hasDiskFault() {
    return hasDiskShortage || isDiskFull || isDiskHung;
  }
}

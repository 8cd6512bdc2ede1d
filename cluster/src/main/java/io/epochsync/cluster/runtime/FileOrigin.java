package io.epochsync.cluster.runtime;

/** What a starting node can tell about the files in its data directory. */
public enum FileOrigin {
  /**
   * The node has left them there, or they are a snapshot of the block device, or there are none.
   */
  ORIGINAL,

  /** All of them were copied, which both a move and a restore do. */
  COPIED,

  /** An earlier copy has replaced the node's own later files, which no move does. */
  RESTORED_IN_PLACE
}

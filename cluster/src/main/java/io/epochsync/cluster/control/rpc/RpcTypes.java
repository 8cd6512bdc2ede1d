package io.epochsync.cluster.control.rpc;

/** The control plane's {@link PeerRpc} request types, from 16 to 31. */
public final class RpcTypes {
  /** A {@link ControllerRequest}. */
  public static final int CONTROLLER = 16;

  /** Succeeds if the receiver leads the group in the request, and a majority confirms that. */
  public static final int CONFIRM_LEADER = 17;

  /** Succeeds unless the receiver is stopping. */
  public static final int CHECK_RUNNING = 18;

  /** Releases the receiver's restart guards, and returns their number. */
  public static final int CONFIRM_DISK = 19;

  private RpcTypes() {}
}

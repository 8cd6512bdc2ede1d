package io.epochsync.cluster.runtime;

/** The type of every request between nodes. The numbers are part of the peer protocol. */
public final class RpcTypes {
  /** A request to the controller. */
  public static final int CONTROLLER = 16;

  /** Succeeds if the receiver leads the group in the request, and a majority confirms that. */
  public static final int CONFIRM_LEADER = 17;

  /** Returns how long the receiver has been running, and fails if it is stopping. */
  public static final int CHECK_RUNNING = 18;

  /** Returns the receiver's replicas and their conditions. It needs no controller. */
  public static final int LIST_REPLICAS = 19;

  /** Tells a leader that a stopping node has closed its replica. */
  public static final int RELEASE_LEASE = 210;

  /** Returns who may hold a lease from a term that the receiver has led. */
  public static final int LIST_LEASE_HOLDERS = 211;

  /** Succeeds when the receiver has stored all that the controller had committed. */
  public static final int SYNCHRONIZE_CACHE = 23;

  /** Closes the receiver to tablets, for the {@code HistoryLoss} in the request. */
  public static final int REPORT_LOSS = 27;

  /** Returns whether the receiver runs on copied files that no check has accepted. */
  public static final int READ_CLONE_STATUS = 28;

  /** Succeeds when the receiver would detect a restore in place of its earlier files. */
  public static final int RENEW_CLONE_MARKER = 29;

  // Writes, access changes and the fence.
  public static final int EXECUTE_COMMAND = 32;
  public static final int RUN_ACCESS_OPERATION = 33;
  public static final int REQUEST_LEASE = 34;
  public static final int AWAIT_FENCE = 35;
  public static final int AWAIT_GATE = 36;
  public static final int NOTIFY_FENCE = 44;
  public static final int READ_PATIENTS = 37;
  public static final int READ_USER = 38;
  public static final int LIST_HELD_WRITES = 39;
  public static final int COUNT_HELD_WRITES = 150;
  public static final int READ_REVIEW_ACCESS = 151;
  public static final int READ_REVIEWER = 159;
  public static final int FIND_ORIGINAL_PURGE = 158;
  public static final int LIST_AWAITING_WRITES = 152;
  public static final int CHECK_LATE_NOTES = 153;
  public static final int READ_LATE_NOTE_SETTING = 154;
  public static final int TRUNCATE_FEEDS = 40;
  public static final int READ_PURGE = 41;
  public static final int OFFER_READERS = 43;
  public static final int READ_WRITE_STATUSES = 48;
  public static final int EXECUTE_PUSH = 56;
  public static final int FIND_DIVERGENCES = 60;
  public static final int FIND_DISCARDED_WRITE = 61;
  public static final int FIND_RESTORED_VERSIONS = 63;
  public static final int EXCHANGE_SEQUENCES = 170;
  public static final int READ_PATIENT_ORIGIN = 171;

  // Handoffs that wait for disk space.
  public static final int FIND_URGENT_REQUEST = 190;
  public static final int FIND_ANNOUNCED_HOME = 191;
  public static final int FIND_LAGGING_COPY = 192;

  // Erasure and reports.
  public static final int READ_PURGE_BACKLOG = 64;
  public static final int SELECT_PURGES = 65;
  public static final int DRAIN_OUTBOXES = 66;
  public static final int REQUEST_SWEEP = 67;
  public static final int LIST_PENDING_NODES = 68;
  public static final int POLL_SWEEP = 69;
  public static final int LIST_PENDING_DEVICES = 70;
  public static final int LIST_AUDIT_EVENTS = 71;
  public static final int LIST_MEMBERS = 72;
  public static final int LIST_PATIENTS = 73;
  public static final int EXPLAIN_CURSOR = 74;
  public static final int LIST_PURGES = 75;
  public static final int LIST_DEVICES = 76;
  public static final int CHECK_ERASURE_RECORD = 77;

  // Administrators' calls.
  public static final int READ_CLOCK = 96;
  public static final int EXECUTE_COMMAND_BEFORE = 97;
  public static final int RUN_ADMIN_CALL = 98;
  public static final int FIND_DEVICE = 99;
  public static final int READ_USER_LISTING = 100;
  public static final int SCAN_DEVICE = 101;
  public static final int READ_LEGAL_HOLD = 102;
  public static final int LIST_DIRECTORY_PATIENTS = 103;
  public static final int PREVIEW_PURGE = 104;
  public static final int PREVIEW_IMPORT = 105;
  public static final int PREVIEW_PURGE_RESULT = 110;
  public static final int FIND_SUSPENSION = 111;
  public static final int FIND_CALL_RESULT = 114;

  public static final int CONFIRM_POSITION = 107;

  // Attachments.
  public static final int FIND_ATTACHMENT = 230;
  public static final int CHECK_RECORD_PURGE = 231;
  public static final int FIND_ATTACHMENT_DELETION = 232;

  // Export, backup and restore.
  public static final int START_SNAPSHOT = 112;
  public static final int FIND_BACKUP_EXPIRY = 113;
  public static final int READ_EXPORT_SETTING = 119;
  public static final int DESCRIBE_SURVIVING_COPY = 120;
  public static final int SEARCH_PURGES = 125;
  public static final int COUNT_UNERASED_PURGES = 118;

  /** Returns the digests of the receiver's replicas at the log indexes in the request. */
  public static final int READ_DIGESTS = 128;

  /** Tells the receiver that the sender lacks memory or disk. */
  public static final int ANNOUNCE_SHORTAGE = 136;

  /** Returns the receiver's {@code NodeCapacity}. It needs no controller. */
  public static final int READ_CAPACITY = 137;

  private RpcTypes() {}
}

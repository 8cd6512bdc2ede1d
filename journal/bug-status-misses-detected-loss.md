# The status showed an open cluster while its nodes refused tablets

The case `restore_after_cursor_key_rotation` failed once on a loaded machine: a pull had closed the cluster, and the next status had `isClosed: false`.

- **Cause.** A node closes as soon as it detects a lost history, and then has the controller commit that. The status read only the committed state. An opening in that interval changed nothing, and the cluster stayed closed.
- **Fix.** The status includes what the node has detected. An opening first commits the detected loss.
- **Test.** `LostHistoryTest.closureShowsInTheStatusAndCanBeOpenedBeforeTheControllerHasCommittedIt`.

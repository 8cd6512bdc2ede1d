package io.epochsync.core.message;

/** Appends messages to a partition's outboxes while an entry is applied. */
public interface MessageSender {
  void sendMessage(int destination, Message message);
}

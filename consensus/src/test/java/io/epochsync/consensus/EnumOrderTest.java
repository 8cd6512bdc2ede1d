package io.epochsync.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the enums whose ordinals are in the log or in peers' messages. New constants go last. */
final class EnumOrderTest {
  @ParameterizedTest
  @CsvSource({
    "log.Entry$Kind, COMMAND LEADER CONFIGURATION",
    "netty.Handshake$Purpose, MESSAGES BULK DISCOVERY",
    "peer.MessageCodec$Type, RPC_REQUEST RPC_RESPONSE GROUP_MESSAGE KEEPALIVE",
    "peer.MessageCodec$BodyType, APPEND APPEND_ACCEPTED APPEND_REJECTED HEARTBEAT HEARTBEAT_RESPONSE VOTE_REQUEST VOTE_RESPONSE START_ELECTION PROBE PROBE_RESPONSE",
    "peer.RaftMessage$ProbeStatus, ABSENT COPIED RECOVERING CURRENT LEADER",
  })
  void constantsKeepTheirOrdinals(String className, String names) throws ClassNotFoundException {
    Object[] constants = Class.forName("io.epochsync.consensus." + className).getEnumConstants();

    assertThat(constants).extracting(Object::toString).startsWith(names.split(" "));
  }
}

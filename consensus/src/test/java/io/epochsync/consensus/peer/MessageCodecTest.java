package io.epochsync.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.RandomValues;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
  @Property(tries = 100, seed = "1")
  void everyMessageRoundTrips(@ForAll long seed) {
    List<PeerMessage> expected = createMessages(new RandomValues(seed));
    assertThat(MessageCodec.readFrame(encodeFrame(expected), _ -> {}))
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  @Property(tries = 300, seed = "2")
  void parserSurvivesMutatedFrames(@ForAll long seed) {
    RandomValues values = new RandomValues(seed);
    values.fuzzParser(
        encodeFrame(createMessages(values)), frame -> MessageCodec.readFrame(frame, _ -> {}));
  }

  @Test
  void unknownMessageTypeDropsOnlyItsMessage() {
    List<PeerMessage> messages = createMessages(new RandomValues(1));
    byte[] frame = encodeFrame(messages);
    frame[Integer.BYTES] = 99;
    List<RuntimeException> errors = new ArrayList<>();

    assertThat(MessageCodec.readFrame(frame, errors::add))
        .usingRecursiveComparison()
        .isEqualTo(messages.subList(1, messages.size()));
    assertThat(errors).hasSize(1);
  }

  private static byte[] encodeFrame(List<PeerMessage> messages) {
    return Encoding.encode(
        output -> messages.forEach(message -> MessageCodec.write(output, message)));
  }

  private static List<PeerMessage> createMessages(RandomValues values) {
    List<RaftMessage> bodies =
        List.of(
            new RaftMessage.Append(
                values.createPosition(),
                values.createLong(),
                values.createInt(),
                List.of(values.createEntry(), values.createEntry())),
            new RaftMessage.AppendAccepted(values.createLong()),
            new RaftMessage.AppendRejected(values.createInt(), values.createLong()),
            new RaftMessage.Heartbeat(values.createPosition(), values.createLong(), true),
            new RaftMessage.HeartbeatResponse(
                values.createLong(),
                values.createLong(),
                values.createLong(),
                values.createLong(),
                values.createBoolean(),
                values.createBoolean(),
                values.createBoolean()),
            new RaftMessage.VoteRequest(
                values.createBoolean(), values.createBoolean(), values.createPosition()),
            new RaftMessage.VoteResponse(values.createBoolean(), values.createBoolean()),
            new RaftMessage.StartElection(values.createPosition()),
            new RaftMessage.Probe(values.createLong(), /* hasLostMajority= */ true),
            new RaftMessage.ProbeResponse(
                values.createLong(),
                RaftMessage.ProbeStatus.CURRENT,
                values.createPosition(),
                values.createLong(),
                values.createMembers(),
                values.createConfiguration(),
                values.createConfiguration(),
                List.of(2, 7)));
    assertThat(bodies).hasSameSizeAs(RaftMessage.class.getPermittedSubclasses());
    List<PeerMessage> messages = new ArrayList<>();
    bodies.forEach(
        body ->
            messages.add(
                new PeerMessage.GroupMessage(
                    values.createGroup(),
                    values.createLong(),
                    values.createLong(),
                    values.createInt(),
                    body)));
    messages.add(
        new PeerMessage.RpcRequest(
            values.createLong(), values.createGroup(), values.createInt(), values.createBytes()));
    messages.add(
        new PeerMessage.RpcResponse(
            values.createLong(), values.createBoolean(), values.createBytes()));
    messages.add(
        new PeerMessage.Keepalive(
            List.of(
                new PeerMessage.QuiescentGroup(values.createGroup(), values.createInt(), true),
                new PeerMessage.QuiescentGroup(values.createGroup(), values.createInt(), false))));
    return messages;
  }
}

package io.epochsync.consensus.mitigation;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.CandidateState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.impl.DefaultRaftModelFactory;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * M1. MicroRaft 0.9 commits with half of an even number of voters. Such a quorum need not intersect
 * an election quorum of the next configuration, so acknowledged writes can be lost. The class that
 * decides is final, so it is defined here with that one method replaced.
 */
public final class CommitQuorumPatch {
  private static final String CLASS_NAME = "io.microraft.impl.state.RaftState";
  private static final String METHOD_NAME = "logReplicationQuorumSize";

  private static boolean isInstalled;

  private CommitQuorumPatch() {}

  /** Installs the patch. Must run before anything else uses MicroRaft. */
  public static synchronized void install() {
    if (isInstalled) {
      return;
    }
    try (InputStream original = CandidateState.class.getResourceAsStream("RaftState.class")) {
      byte[] patched = replaceMethod(Objects.requireNonNull(original).readAllBytes());
      MethodHandles.privateLookupIn(CandidateState.class, MethodHandles.lookup())
          .defineClass(patched);
    } catch (IOException | IllegalAccessException | LinkageError e) {
      throw new IllegalStateException("cannot patch " + CLASS_NAME + "." + METHOD_NAME, e);
    }
    int quorumSize = QuorumCheck.computeQuorumOfFourVoters();
    if (quorumSize != 3) {
      throw new IllegalStateException(
          "the commit quorum of 4 voters is " + quorumSize + ", expected 3");
    }
    isInstalled = true;
  }

  private static byte[] replaceMethod(byte[] original) {
    ClassFile classFile = ClassFile.of();
    MethodTypeDesc type = MethodTypeDesc.of(ConstantDescs.CD_int);
    ClassTransform transform =
        (builder, element) -> {
          if (element instanceof MethodModel method
              && method.methodName().equalsString(METHOD_NAME)) {
            builder.withMethodBody(
                METHOD_NAME,
                type,
                ClassFile.ACC_PUBLIC,
                code ->
                    code.aload(0)
                        .invokevirtual(ClassDesc.of(CLASS_NAME), "leaderElectionQuorumSize", type)
                        .ireturn());
          } else {
            builder.with(element);
          }
        };
    return classFile.transformClass(classFile.parse(original), transform);
  }

  /** A separate class, so that verifying the outer one cannot load the unpatched class. */
  private static final class QuorumCheck {
    static int computeQuorumOfFourVoters() {
      List<RaftEndpoint> voters =
          IntStream.range(0, 4).<RaftEndpoint>mapToObj(id -> () -> id).toList();
      DefaultRaftModelFactory factory = new DefaultRaftModelFactory();
      var members =
          factory
              .createRaftGroupMembersViewBuilder()
              .setMembers(voters)
              .setVotingMembers(voters)
              .build();
      return RaftState.create(0, voters.getFirst(), members, 1, factory).logReplicationQuorumSize();
    }
  }
}

package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/** Carries the candidate's status, with its history and process id, in a vote request. */
final class VoteRequests {
  /** Ratis does not use this number. */
  private static final int STATUS_FIELD_NUMBER = 1_000;

  private VoteRequests() {}

  static RequestVoteRequestProto addCandidateStatus(
      RequestVoteRequestProto request, PeerStatus status) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(status.toByteArray()))
            .build();
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(STATUS_FIELD_NUMBER, field).build())
        .build();
  }

  static PeerStatus readCandidateStatus(RequestVoteRequestProto request) throws IOException {
    return PeerStatus.parseFrom(
        ByteString.copyFrom(
                request.getUnknownFields().getField(STATUS_FIELD_NUMBER).getLengthDelimitedList())
            .toByteArray());
  }
}

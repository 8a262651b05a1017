package io.stagger.worker.exact.commit;

import io.stagger.api.exact.ModelPart;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.runtime.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Consecutive parts of a model that share their blocks. */
record PartGroup(List<ModelPart> parts) {
  private static final long MAX_GROUP_BYTES = 4 << 20;

  /** Every worker gets the same groups for the same model. A large part is a group of its own. */
  static <M> List<PartGroup> listGroups(ShardedRoundJob<M> job, M model) {
    List<PartGroup> groups = new ArrayList<>();
    long groupBytes = 0;
    for (ModelPart part : job.listModelParts(model)) {
      groupBytes += part.estimateBytes();
      if (groups.isEmpty() || groupBytes > MAX_GROUP_BYTES) {
        groups.add(new PartGroup(new ArrayList<>()));
        groupBytes = part.estimateBytes();
      }
      groups.getLast().parts.add(part);
    }
    return groups;
  }

  ByteBuffer encode() {
    return Messenger.concatenateBuffers(parts.stream().map(ModelPart::encode).toList());
  }

  List<ResultPart> listResultParts() {
    return parts.stream().flatMap(part -> part.listResultParts().stream()).toList();
  }
}

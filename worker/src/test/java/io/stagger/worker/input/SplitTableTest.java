package io.stagger.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.stage.Placement;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SplitTableTest {
  /** Each host has 8 consecutive files of similar sizes, whose copies are on 8 other hosts. */
  @Test
  void bothHoldersOfScatteredCopiesCanReadEachSplit() {
    int hostCount = 40;
    StageAssignment.Builder members = StageAssignment.newBuilder();
    ListedInput.Builder input = ListedInput.newBuilder().setVisible(true).setRealRoot("/data");
    SplittableRandom random = new SplittableRandom(1);
    for (int host = 0; host < hostCount; host++) {
      members.addMembers(WorkerInfo.newBuilder().setHost("host-" + host).setMemoryBytes(1L << 30));
      for (int part = 0; part < 8; part++) {
        int secondHost = (host + 3 + 4 * part) % hostCount;
        input.addFiles(
            ListedFile.newBuilder()
                .setName("part-%03d".formatted(8 * host + part))
                .setSize(random.nextInt(1_000_000, 1_020_000))
                .setHosts(Hosts.mergeSets(Hosts.encodeHost(host), Hosts.encodeHost(secondHost))));
      }
    }
    StageAssignment assignment = members.build();
    var rules =
        new ListingRules(
            assignment,
            List.of(InputSpec.newBuilder().setLocation("/data").build()),
            new Hosts(assignment));
    var listing =
        new InputListing(
            Listing.newBuilder().addInputs(input).build(),
            rules,
            _ -> ResourceEstimate.getDefaultInstance());

    SplitTable table = new SplitTable(listing, assignment.getMembersList());

    assertThat(table.getSplits())
        .hasSize(8 * hostCount)
        .allMatch(split -> split.ranges().size() == 1)
        .allMatch(split -> table.findReaders(split, Placement.of(assignment)).cardinality() == 2);
    assertThat(table.getSplits().stream().mapToLong(SplitTable.Split::getByteCount).sum())
        .isEqualTo(listing.getTotalBytes());
  }
}

package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.TargetList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one frame, which runs in a task.
 *
 * @param sentLists the lists that the receiver has. Only this task uses the set while it runs.
 * @param units the destinations that are drained from {@code outlets}
 * @param residual the global residual, relative to which small changes stay behind
 */
record Flush(
    LongSet sentLists,
    List<Outlet> outlets,
    int[] units,
    List<Forward> forwards,
    long generation,
    double residual,
    Kind kind) {
  /** What a flush takes from the combiners. */
  enum Kind {
    /** Nothing: the frame has only totals, which are combined without state. */
    TOTALS,
    URGENT_CHANGES,
    ALL_CHANGES,
    /** Also their rounding remainders, which a bypassed relay would send in many more frames. */
    LAST_CHANGES
  }

  /** Parcels of other workers for one unit. */
  record Forward(List<Parcel> parcels, @Nullable Combiner combiner) {}

  /** Each buffer is null if it would be empty. */
  record Result(@Nullable ByteBuffer lists, @Nullable ByteBuffer sections, double change) {}

  Result encodeFrame() {
    List<TargetList> lists = new ArrayList<>();
    List<Section> sections = new ArrayList<>();
    for (Outlet outlet : outlets) {
      for (Section section : outlet.drain().drainSections(units, residual)) {
        sections.add(section);
        if (needsList(section)) {
          lists.add(outlet.index().listTargets(section.getUnit()));
        }
      }
    }
    for (Forward forward : forwards) {
      Combiner combiner = forward.combiner();
      for (Parcel parcel :
          combiner == null
              ? forward.parcels()
              : combiner.combineParcels(forward.parcels(), generation, residual, kind)) {
        sections.add(parcel.section());
        if (needsList(parcel.section())) {
          lists.add(requireNonNull(parcel.list()));
        }
      }
    }
    double change = 0;
    for (Section section : sections) {
      change += section.getChange();
    }
    return new Result(
        lists.isEmpty() ? null : TargetList.encodeFrame(lists),
        sections.isEmpty() ? null : Section.encodeFrame(sections),
        change);
  }

  private boolean needsList(Section section) {
    return section.getSource() >= 0
        && sentLists.add((long) section.getSource() << Integer.SIZE | section.getUnit());
  }
}

package io.stagger.transport.grid;

import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.SlotReplacement;
import java.util.List;

/** The two slots of each unit. Callers must not modify the arrays. */
@SuppressWarnings("ArrayRecordComponent")
public record UnitSlots(int[] homes, int[] standbys) {
  /** Returns the slots in an attempt that started on {@code grid}, after {@code changes}. */
  public static UnitSlots of(Grid grid, List<PlacementChange> changes) {
    UnitSlots units =
        new UnitSlots(toArray(grid.getHomeSlotsList()), toArray(grid.getStandbySlotsList()));
    changes.forEach(units::replaceSlots);
    return units;
  }

  private static int[] toArray(List<Integer> slots) {
    return slots.stream().mapToInt(slot -> slot).toArray();
  }

  /** Returns the slots at the next epoch. */
  public UnitSlots applyChange(PlacementChange change) {
    UnitSlots next = new UnitSlots(homes.clone(), standbys.clone());
    next.replaceSlots(change);
    return next;
  }

  private void replaceSlots(PlacementChange change) {
    for (SlotReplacement replacement : change.getReplacementsList()) {
      (replacement.getIsHome() ? homes : standbys)[replacement.getUnit()] = replacement.getSlot();
    }
  }

  public int getUnitCount() {
    return homes.length;
  }

  public boolean hasStayingSlot(int unit, SlotTable slots) {
    return slots.isStaying(homes[unit]) || slots.isStaying(standbys[unit]);
  }
}

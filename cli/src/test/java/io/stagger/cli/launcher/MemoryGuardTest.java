package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryGuardTest {
  private static final long MIB = 1 << 20;
  private static final long LIMIT_BYTES = 4096 * MIB;

  /** A heap that grows rather than collects, as G1 does for large arrays. */
  private static final class FakeMemory implements MemoryGuard.Memory {
    final List<Integer> shrinkPercents = new ArrayList<>();
    boolean isConcurrent = true;
    long liveBytes;
    long garbageBytes;
    long committedBytes;
    long nativeBytes;
    long mappedBytes;
    int collectionCount;
    int measurementCount;

    @Override
    public MemoryGuard.Usage measureUsage() {
      measurementCount++;
      committedBytes = Math.max(committedBytes, liveBytes + garbageBytes);
      return new MemoryGuard.Usage(
          liveBytes + garbageBytes, committedBytes, committedBytes + nativeBytes, mappedBytes);
    }

    @Override
    public long measureAllocatedBytes() {
      return liveBytes + garbageBytes + nativeBytes;
    }

    @Override
    public boolean isCollectorConcurrent() {
      return isConcurrent;
    }

    @Override
    public void collectGarbage() {
      collectionCount++;
      garbageBytes = 0;
    }

    @Override
    public void shrinkMemory(int freePercent) {
      collectGarbage();
      shrinkPercents.add(freePercent);
      committedBytes = Math.min(committedBytes, liveBytes * 100 / (100 - freePercent));
    }
  }

  private final FakeMemory memory = new FakeMemory();
  private final MemoryGuard guard = new MemoryGuard(memory, LIMIT_BYTES);

  @Test
  void heapGrowsOnlyForLiveData() {
    memory.liveBytes = 1000 * MIB;
    allocateGarbage(20_000);

    assertThat(memory.committedBytes).isLessThan(1200 * MIB);
    assertThat(memory.collectionCount).isLessThan(200);
  }

  @Test
  void garbageFillsMostOfACommittedHeapBeforeACollection() {
    memory.committedBytes = 2000 * MIB;
    allocateGarbage(1500);
    assertThat(memory.collectionCount).isZero();

    allocateGarbage(200);
    assertThat(memory.collectionCount).isOne();
  }

  @Test
  void pausingCollectorIsLeftAloneBelowTheLimit() {
    memory.isConcurrent = false;
    allocateGarbage(3500);
    assertThat(memory.collectionCount).isZero();

    allocateGarbage(500);
    assertThat(memory.collectionCount).isOne();
  }

  @Test
  void freeHeapMakesRoomForNativeBlocks() {
    memory.liveBytes = 500 * MIB;
    memory.committedBytes = 3000 * MIB;
    while (memory.nativeBytes < 3400 * MIB) {
      memory.nativeBytes += 48 * MIB;
      assertThat(memory.measureUsage().anonymous()).isLessThan(LIMIT_BYTES);
      guard.checkMemory(false);
    }
  }

  @Test
  void freeHeapMakesRoomForMappedBlocksOnce() {
    memory.liveBytes = 1000 * MIB;
    memory.committedBytes = 3000 * MIB;
    memory.mappedBytes = 5000 * MIB;
    allocateGarbage(20_000);

    assertThat(memory.shrinkPercents).hasSize(1);
    assertThat(memory.committedBytes).isLessThan(1500 * MIB);
  }

  @Test
  void liveDataNearTheLimitCausesOneCollection() {
    memory.liveBytes = 3900 * MIB;
    for (int index = 0; index < 100; index++) {
      guard.checkMemory(false);
    }
    assertThat(memory.collectionCount).isOne();
  }

  @Test
  void burstOfGarbageBetweenTwoChecksStaysWithinTheLimit() {
    memory.isConcurrent = false;
    memory.liveBytes = 3500 * MIB;
    for (int index = 0; index < 100; index++) {
      guard.checkMemory(false);
      memory.garbageBytes += 3 * MIB * guard.computeCheckIntervalMillis();
      assertThat(memory.measureUsage().anonymous()).isLessThan(LIMIT_BYTES);
    }
  }

  @Test
  void idleProcessIsMeasuredOnce() {
    memory.liveBytes = 100 * MIB;
    for (int index = 0; index < 100; index++) {
      memory.garbageBytes += 10_000;
      guard.checkMemory(false);
    }
    assertThat(memory.measurementCount).isOne();
  }

  @Test
  void releaseReturnsALargeHeapAndKeepsASmallOne() {
    memory.liveBytes = 70 * MIB;
    memory.committedBytes = 1500 * MIB;
    guard.checkMemory(true);
    assertThat(memory.collectionCount).isOne();
    assertThat(memory.committedBytes).isEqualTo(1500 * MIB);

    memory.committedBytes = 3000 * MIB;
    guard.checkMemory(true);
    assertThat(memory.committedBytes).isEqualTo(100 * MIB);
  }

  private void allocateGarbage(int mebibytes) {
    for (int allocated = 0; allocated < mebibytes; allocated += 10) {
      memory.garbageBytes += 10 * MIB;
      guard.checkMemory(false);
    }
  }
}

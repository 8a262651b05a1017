package io.stagger.worker.pipeline.spill;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The outputs of one worker's tasks. They stay in memory while that has room, and otherwise go to
 * one file for each phase and output. Thread-safe.
 */
public final class OutputStore implements AutoCloseable {
  /** Space that spills leave to blocks, logs and a coordinator on the same file system. */
  private static final long RESERVED_DISK_BYTES = 256 << 20;

  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  /** With its header, such an array fills whole regions of the garbage collector. */
  private static final int MAX_SEGMENT_BYTES = (4 << 20) - 64;

  private static final int MIN_SEGMENT_COUNT = 64;

  private record Key(int phase, int index) {}

  /** {@code releasedOutputs} are missing from {@code segmentsByOutput}, and were not empty. */
  private record StoredTask(
      Map<Integer, List<Segment>> segmentsByOutput, Set<Integer> releasedOutputs) {}

  private record StoredSegment(Key task, int output, List<Segment> segments, int index) {}

  private final Path directory;
  private final long maxMemoryBytes;
  private final Map<Key, StoredTask> tasks = new HashMap<>();
  private final Map<Key, SpillFile> filesByOutput = new HashMap<>();
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
  private long memoryBytes;
  private long spilledBytes;
  private boolean isClosed;

  /** Whether a task needs the memory of the pieces. */
  private volatile boolean isRevoked;

  public OutputStore(Path directory, long maxMemoryBytes) {
    this.directory = directory;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  public OutputWriter createWriter(int phase, int task) {
    return new OutputWriter(this, phase, task);
  }

  /** Returns whether the disk could take all that this store has spilled once more. */
  public boolean hasSpareSpace() {
    return getSpilledBytes() == 0 || getSpilledBytes() < measureFreeBytes();
  }

  /** Returns all bytes that were ever written to the disk. */
  public synchronized long getSpilledBytes() {
    return spilledBytes;
  }

  /**
   * Returns the pieces of a range of partitions, sorted by partition within each run.
   *
   * @throws IOException if this store does not have that output
   */
  public synchronized List<PieceRun> selectRuns(
      int phase, int task, int output, int firstPartition, int endPartition) throws IOException {
    StoredTask stored = tasks.get(new Key(phase, task));
    if (stored == null || stored.releasedOutputs.contains(output)) {
      throw new FileNotFoundException(
          "output %d of task %d of phase %d is not stored".formatted(output, task, phase));
    }
    List<PieceRun> runs = new ArrayList<>();
    for (Segment segment : stored.segmentsByOutput.getOrDefault(output, List.of())) {
      int from = segment.findPiece(firstPartition);
      int to = segment.findPiece(endPartition);
      if (from < to) {
        runs.add(new PieceRun(task, segment, from, to));
      }
    }
    return runs;
  }

  /**
   * Deletes {@code output} of the stored tasks of {@code phase}. Closing the result frees its file.
   */
  public synchronized AutoCloseable releaseOutput(int phase, int output) {
    tasks.forEach((key, stored) -> {
      List<Segment> segments = key.phase == phase ? stored.segmentsByOutput.remove(output) : null;
      if (segments != null) {
        stored.releasedOutputs.add(output);
        freeSegments(segments);
      }
    });
    SpillFile file = filesByOutput.remove(new Key(phase, output));
    return file == null ? () -> {} : file;
  }

  /**
   * Moves the pieces to the disk, as far as it has space, and keeps new ones there until {@link
   * #restoreMemory}. Blocks.
   */
  public void revokeMemory() {
    isRevoked = true;
    for (StoredSegment stored : listSegmentsInMemory()) {
      Segment segment = getSegment(stored);
      if (segment.content() instanceof Segment.InMemory(byte[] bytes)
          && bytes.length <= measureFreeBytes()) {
        try {
          SpillFile file = openFile(new Key(stored.task.phase, stored.output), bytes.length);
          replaceSegment(
              stored, Segment.spill(segment.partitions(), segment.offsets(), bytes, file));
        } catch (IOException _) {
          // The output has been released, or it stays in memory. The task's own writes report a bad
          // disk.
        }
      }
    }
  }

  public void restoreMemory() {
    isRevoked = false;
  }

  private synchronized List<StoredSegment> listSegmentsInMemory() {
    List<StoredSegment> found = new ArrayList<>();
    tasks.forEach((task, stored) ->
        stored.segmentsByOutput.forEach((output, segments) ->
            IntStream.range(0, segments.size())
                .filter(index -> segments.get(index).getMemoryBytes() > 0)
                .forEach(index -> found.add(new StoredSegment(task, output, segments, index)))));
    return found;
  }

  private synchronized Segment getSegment(StoredSegment stored) {
    return stored.segments.get(stored.index);
  }

  /** The memory of an output that was released or replaced meanwhile has been freed already. */
  private synchronized void replaceSegment(StoredSegment stored, Segment spilled) {
    StoredTask task = tasks.get(stored.task);
    if (task != null && stored.segments.equals(task.segmentsByOutput.get(stored.output))) {
      memoryBytes -= stored.segments.set(stored.index, spilled).getMemoryBytes();
    }
  }

  @Override
  public void close() throws IOException {
    List<SpillFile> files;
    synchronized (this) {
      isClosed = true;
      files = List.copyOf(filesByOutput.values());
      filesByOutput.clear();
      tasks.clear();
      freeBuffers.clear();
    }
    for (SpillFile file : files) {
      file.close();
    }
  }

  int getSegmentBytes() {
    return Math.clamp(maxMemoryBytes / MIN_SEGMENT_COUNT, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
  }

  /** Returns a scratch buffer of any length. */
  synchronized byte[] takeBuffer() {
    return freeBuffers.isEmpty() ? new byte[0] : freeBuffers.pop();
  }

  synchronized void returnBuffer(byte[] buffer) {
    freeBuffers.push(buffer);
  }

  /** Copies the start of {@code bytes}, which has the pieces at {@code offsets}. */
  Segment createSegment(int phase, int output, int[] partitions, int[] offsets, byte[] bytes)
      throws IOException {
    int length = offsets[partitions.length];
    if ((!isRevoked || length > measureFreeBytes()) && tryReserveMemory(length)) {
      return new Segment(partitions, offsets, new Segment.InMemory(Arrays.copyOf(bytes, length)));
    }
    if (length > measureFreeBytes()) {
      throw new IOException(
          "%s has no space left after %,d MiB of temporary files"
              .formatted(directory, getSpilledBytes() >> 20));
    }
    return Segment.spill(partitions, offsets, bytes, openFile(new Key(phase, output), length));
  }

  synchronized void addTask(
      int phase,
      int task,
      Map<Integer, List<Segment>> segmentsByOutput,
      Set<Integer> releasedOutputs) {
    StoredTask previous =
        tasks.put(new Key(phase, task), new StoredTask(segmentsByOutput, releasedOutputs));
    if (previous != null) {
      previous.segmentsByOutput.values().forEach(this::freeSegments);
    }
  }

  synchronized void freeSegments(List<Segment> segments) {
    memoryBytes -= segments.stream().mapToLong(Segment::getMemoryBytes).sum();
  }

  private long measureFreeBytes() {
    // Unlike Files.getFileStore, this does not read the table of mounts.
    return directory.toFile().getUsableSpace() - RESERVED_DISK_BYTES;
  }

  private synchronized boolean tryReserveMemory(int byteCount) {
    boolean fits = memoryBytes + byteCount <= maxMemoryBytes;
    memoryBytes += fits ? byteCount : 0;
    return fits;
  }

  private synchronized SpillFile openFile(Key output, int appendedBytes) throws IOException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    spilledBytes += appendedBytes;
    SpillFile file = filesByOutput.get(output);
    if (file == null) {
      file = new SpillFile(directory);
      filesByOutput.put(output, file);
    }
    return file;
  }
}

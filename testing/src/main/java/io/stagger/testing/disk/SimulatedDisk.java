package io.stagger.testing.disk;

import io.stagger.storage.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** An in-memory disk that keeps, after a power loss, only what {@link Disk} guarantees. */
public final class SimulatedDisk implements Disk {
  private static final int MAPPING_ALIGNMENT = 64;

  /** The arrays are never modified, so copies of the disk can share them. */
  private static final class Inode {
    byte[] content = new byte[0];
    byte[] syncedContent = content;
  }

  private final TreeMap<String, Inode> entries = new TreeMap<>();
  private TreeMap<String, Inode> syncedEntries = new TreeMap<>();
  private long capacityBytes = 1L << 40;
  private long reservedBytes;
  private boolean syncIgnored;
  private boolean fileSyncFailing;
  private boolean deletionFailing;
  private Predicate<String> isUnopenable = _ -> false;
  private Consumer<MemorySegment> mappingListener = _ -> {};

  /** Limits the total size of the files. Existing files stay, even above the limit. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Subtracts {@code reservedBytes} from the free space, which can then be negative. */
  public void setReservedBytes(long reservedBytes) {
    this.reservedBytes = reservedBytes;
  }

  /** Plants the bug of an acknowledgement before fsync: both sync methods then do nothing. */
  public void setSyncIgnored(boolean syncIgnored) {
    this.syncIgnored = syncIgnored;
  }

  public void setDeletionFailing(boolean deletionFailing) {
    this.deletionFailing = deletionFailing;
  }

  public void setFileSyncFailing(boolean fileSyncFailing) {
    this.fileSyncFailing = fileSyncFailing;
  }

  /** Makes each access to the files that {@code isUnopenable} accepts fail as open() does. */
  public void setUnopenableFiles(Predicate<String> isUnopenable) {
    this.isUnopenable = isUnopenable;
  }

  /** Gives {@code listener} a writable view of each new mapping, which it may damage later. */
  public void setMappingListener(Consumer<MemorySegment> listener) {
    mappingListener = listener;
  }

  /** Undoes each unsynced creation and deletion at random, and truncates unsynced content. */
  public void losePower(RandomGenerator random) {
    var candidates = new TreeMap<>(syncedEntries);
    candidates.putAll(entries);
    for (String name : candidates.keySet()) {
      Inode inode = (random.nextBoolean() ? entries : syncedEntries).get(name);
      if (inode == null) {
        entries.remove(name);
        continue;
      }
      if (!Arrays.equals(inode.content, inode.syncedContent)) {
        inode.content =
            switch (random.nextInt(3)) {
              case 0 -> inode.syncedContent;
              case 1 -> Arrays.copyOf(inode.content, random.nextInt(inode.content.length + 1));
              default -> inode.content;
            };
        inode.syncedContent = inode.content;
      }
      entries.put(name, inode);
    }
    syncedEntries = new TreeMap<>(entries);
  }

  /** Returns an independent disk with only the synced state, as the worst power loss leaves it. */
  public SimulatedDisk copy() {
    var copy = new SimulatedDisk();
    syncedEntries.forEach((name, inode) -> {
      var inodeCopy = new Inode();
      inodeCopy.content = inode.syncedContent;
      inodeCopy.syncedContent = inode.syncedContent;
      copy.entries.put(name, inodeCopy);
    });
    copy.syncedEntries.putAll(copy.entries);
    copy.capacityBytes = capacityBytes;
    copy.reservedBytes = reservedBytes;
    copy.syncIgnored = syncIgnored;
    return copy;
  }

  /** Changes the byte at {@code position}. Repeating the call does not restore it. */
  public void corruptFile(String name, int position) {
    Inode inode = Objects.requireNonNull(entries.get(name), name);
    boolean wasSynced = Arrays.equals(inode.content, inode.syncedContent);
    inode.content = inode.content.clone();
    inode.content[position]++;
    if (wasSynced) {
      inode.syncedContent = inode.content;
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(entries.keySet());
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return getInode(name).content.length;
  }

  @Override
  public void writeFile(String name, long position, List<MemorySegment> parts) throws IOException {
    long length = parts.stream().mapToLong(MemorySegment::byteSize).sum();
    if (position % ALIGNMENT != 0 || length % ALIGNMENT != 0) {
      throw new AssertionError("Unaligned write of " + length + " bytes at " + position);
    }
    Inode inode = entries.computeIfAbsent(name, _ -> new Inode());
    int newSize = (int) Math.max(inode.content.length, position + length);
    if (newSize - inode.content.length > Math.max(0, getFreeBytes())) {
      throw new IOException("No space left on device");
    }
    inode.content = Arrays.copyOf(inode.content, newSize);
    MemorySegment target = MemorySegment.ofArray(inode.content).asSlice(position);
    for (MemorySegment part : parts) {
      target = target.copyFrom(part).asSlice(part.byteSize());
    }
  }

  @Override
  public void readFile(String name, long position, MemorySegment target) throws IOException {
    byte[] content = getInode(name).content;
    if (position + target.byteSize() > content.length) {
      throw new EOFException(name);
    }
    target.copyFrom(MemorySegment.ofArray(content).asSlice(position, target.byteSize()));
  }

  @Override
  public void readFileUncached(String name, long position, MemorySegment target)
      throws IOException {
    readFile(name, position, target);
  }

  /** Returns an aligned native copy, which permits the same accesses as a real mapping. */
  @Override
  public MemorySegment mapFile(String name) throws IOException {
    MemorySegment content = MemorySegment.ofArray(getInode(name).content);
    MemorySegment mapping =
        Arena.ofAuto().allocate(content.byteSize(), MAPPING_ALIGNMENT).copyFrom(content);
    mappingListener.accept(mapping);
    return mapping.asReadOnly();
  }

  @Override
  public void syncFile(String name) throws IOException {
    if (fileSyncFailing) {
      throw new IOException("Input/output error");
    }
    Inode inode = getInode(name);
    if (!syncIgnored) {
      inode.syncedContent = inode.content;
    }
  }

  @Override
  public void syncDirectory() {
    if (!syncIgnored) {
      syncedEntries = new TreeMap<>(entries);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    if (deletionFailing) {
      throw new FileSystemException(name, null, "Input/output error");
    }
    loseFile(name);
  }

  /** Removes the file as a fault does, whether or not deletions fail. */
  public void loseFile(String name) {
    entries.remove(name);
  }

  @Override
  public long getFreeBytes() {
    long usedBytes = entries.values().stream().mapToLong(inode -> inode.content.length).sum();
    return Math.max(0, capacityBytes - usedBytes) - reservedBytes;
  }

  private Inode getInode(String name) throws FileSystemException {
    if (isUnopenable.test(name)) {
      throw new FileSystemException(name, null, "Input/output error");
    }
    Inode inode = entries.get(name);
    if (inode == null) {
      throw new NoSuchFileException(name);
    }
    return inode;
  }
}

package io.stagger.storage.disk;

import io.stagger.files.DirectIo;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * One flat directory. Methods block and may be called from several threads. After a power loss, a
 * file's content is certain only up to its last {@link #syncFile}, and its creation or deletion
 * only after a later {@link #syncDirectory}. A missing file gives {@code NoSuchFileException}.
 */
public interface Disk {
  /** An empty block whose scope is the disk id. */
  String DISK_ID_FILE = "disk-id";

  /** File positions, and the total length of each write, are multiples of this for direct I/O. */
  int ALIGNMENT = DirectIo.ALIGNMENT;

  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  long getFileSize(String name) throws IOException;

  /** Writes the concatenation of {@code parts} at {@code position}, creating the file if needed. */
  void writeFile(String name, long position, List<MemorySegment> parts) throws IOException;

  /** Fills {@code target} from {@code position}, or throws {@code EOFException}. */
  void readFile(String name, long position, MemorySegment target) throws IOException;

  /** As {@link #readFile}, but from the device, where a cached page would hide damage. */
  void readFileUncached(String name, long position, MemorySegment target) throws IOException;

  /** Returns the whole file, read-only. It stays valid while reachable, even after deletion. */
  MemorySegment mapFile(String name) throws IOException;

  void syncFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Deletes the file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Negative if other files use the disk's reserve. */
  long getFreeBytes() throws IOException;
}

package io.stagger.worker.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Tells a location that hosts share from equal copies on their own disks.
 *
 * @param kernelDirectory the directory with the running kernel's boot id and host name
 */
record FileIdentity(Path kernelDirectory) {
  static final FileIdentity THIS_MACHINE = new FileIdentity(Path.of("/proc/sys/kernel"));

  private static final UUID PROCESS_ID = UUID.randomUUID();

  /** Any other type counts as machine-local, which costs only a wait for an absent host. */
  static final Set<String> NETWORK_FILE_SYSTEM_TYPES =
      Set.of(
          "beegfs",
          "ceph",
          "cifs",
          "fuse.ceph-fuse",
          "fuse.glusterfs",
          "fuse.juicefs",
          "gfs2",
          "gpfs",
          "lustre",
          "nfs",
          "nfs4",
          "ocfs2",
          "panfs",
          "smb3",
          "wekafs");

  /**
   * Returns a hash on which hosts agree only if they share {@code location} and its {@code file}.
   * No copy preserves an inode's change time. A cloned disk image does, so the hash of a
   * machine-local location also covers the machine.
   */
  long computeHash(Path location, Path file) throws IOException {
    List<Object> parts = new ArrayList<>();
    parts.add(computeInodeHash(file));
    Path root = findListingRoot(location, file);
    if (!isOnNetworkFileSystem(root)) {
      parts.add(Files.getAttribute(root, "unix:dev"));
      parts.addAll(describeMachine());
    }
    return hashParts(parts);
  }

  /** Machines that were restored from one memory snapshot have the same boot id. */
  List<Object> describeMachine() throws IOException {
    List<Object> parts = new ArrayList<>();
    for (String name : List.of("random/boot_id", "hostname")) {
      Path kernelFile = kernelDirectory.resolve(name);
      parts.add(Files.exists(kernelFile) ? Files.readAllLines(kernelFile) : PROCESS_ID);
    }
    return parts;
  }

  /** Returns a hash on which hosts agree only if {@code file} is shared or on a cloned disk. */
  static long computeInodeHash(Path file) throws IOException {
    return hashParts(
        List.of(Files.getAttribute(file, "unix:ino"), Files.getAttribute(file, "unix:ctime")));
  }

  /** Identifies {@code path} by its nearest ancestor that this process may examine. */
  long computeForbiddenHash(Path path) throws IOException {
    Path ancestor = findExaminable(path);
    return computeHash(ancestor, ancestor);
  }

  private static Path findExaminable(Path path) {
    Path parent = path.getParent();
    return parent == null || Files.exists(path) ? path : findExaminable(parent);
  }

  static long hashParts(List<Object> parts) {
    return UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** Removes the glob, if any, from the end of {@code location}. */
  private static Path findListingRoot(Path location, Path file) {
    Path parent = location.getParent();
    return parent == null || file.startsWith(location) ? location : findListingRoot(parent, file);
  }

  /** Examines the nearest ancestor of {@code path} that this process may examine. */
  static boolean isOnNetworkFileSystem(Path path) {
    try {
      return NETWORK_FILE_SYSTEM_TYPES.contains(Files.getFileStore(findExaminable(path)).type());
    } catch (IOException e) {
      // The mount table has no entry for the root of a chroot.
      return false;
    }
  }
}

package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.ChecksumDirectories;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.InputVersion;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Computes an {@link InputVersion}. Equal files have the same one on a client and on a worker. */
public final class InputVersions {
  private InputVersions() {}

  /** Returns the version of the files that this process sees at {@code location}. Blocks. */
  public static InputVersion computeLocalVersion(String location, List<String> checksumDirectories)
      throws NoSuchAlgorithmException {
    var directories = new ChecksumDirectories(checksumDirectories);
    FileAccess files = FileAccess.createUnrestricted();
    List<InputFile> found =
        new ArrayList<>(files.isVisible(location) ? files.listFiles(location) : List.of());
    directories.removeJobFiles(location, found);
    ListedInput.Builder input = ListedInput.newBuilder();
    for (InputFile file : found) {
      ListedFile.Builder listed =
          input
              .addFilesBuilder()
              .setName(file.name())
              .setSize(file.size())
              .setFingerprint(file.fingerprint())
              .setModifiedNanos(files.getModifiedNanos(file));
      directories.findChecksum(file).ifPresent(listed::setVersionChecksum);
    }
    input.putAllHostsByCopyDigest(getHostsByCopyDigest(input.build()));
    return computeVersion(input.build(), _ -> List.of());
  }

  /** Returns the version of the merged {@code input} of {@code hosts}. */
  static InputVersion computeVersion(ListedInput input, Hosts hosts)
      throws NoSuchAlgorithmException {
    ByteString allHosts = hosts.getAllHostsSet();
    return computeVersion(
        input,
        hostSet ->
            hostSet.equals(allHosts) ? List.of() : hosts.listNames(Hosts.decodeSet(hostSet)));
  }

  private static InputVersion computeVersion(
      ListedInput input, Function<ByteString, List<String>> nameLister)
      throws NoSuchAlgorithmException {
    List<ListedFile> files = input.getFilesList();
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    files.forEach(file -> digest.update(ListingRules.copyStableFields(file).build().toByteArray()));
    Map<String, List<String>> hostsByDigest = new HashMap<>();
    input
        .getHostsByCopyDigestMap()
        .forEach((copyDigest, hostSet) ->
            hostsByDigest.put(formatDigest(copyDigest), nameLister.apply(hostSet)));
    // Another host may write the same part, so these files count as one further host.
    computeCopyDigest(input, true)
        .ifPresent(copyDigest -> hostsByDigest.put(formatDigest(copyDigest), List.of()));
    return new InputVersion(
        HexFormat.of().formatHex(digest.digest(), 0, Long.BYTES),
        computeChecksumDigest(files),
        hostsByDigest);
  }

  /** A section that has files but no digests is not yet merged, so it has one host's times. */
  static Map<Integer, ByteString> getHostsByCopyDigest(ListedInput section) {
    return section.getHostsByCopyDigestCount() > 0
        ? section.getHostsByCopyDigestMap()
        : computeCopyDigest(section, false)
            .map(digest -> Map.of(digest, section.getFiles(0).getHosts()))
            .orElse(Map.of());
  }

  /** Returns a digest of the files with, or else without, a version checksum, if there are any. */
  private static Optional<Integer> computeCopyDigest(
      ListedInput input, boolean hasVersionChecksum) {
    List<ListedFile> files =
        input.getFilesList().stream()
            .filter(file -> file.hasVersionChecksum() == hasVersionChecksum)
            .toList();
    CRC32C digest = new CRC32C();
    files.forEach(file -> digest.update(encodeCopy(file)));
    return files.isEmpty() ? Optional.empty() : Optional.of((int) digest.getValue());
  }

  private static byte[] encodeCopy(ListedFile file) {
    return file.hasVersionChecksum()
        ? ListingRules.copyStableFields(file)
            .setVersionChecksum(file.getVersionChecksum())
            .build()
            .toByteArray()
        : InputListing.encodeVersion(file);
  }

  private static String formatDigest(int digest) {
    return HexFormat.of().toHexDigits(digest);
  }

  private static String computeChecksumDigest(List<ListedFile> files)
      throws NoSuchAlgorithmException {
    if (files.isEmpty() || !files.stream().allMatch(ListedFile::hasChecksum)) {
      return "";
    }
    ByteBuffer checksums = ByteBuffer.allocate(files.size() * Integer.BYTES);
    files.forEach(file -> checksums.putInt(file.getChecksum()));
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(checksums.array()), 0, Long.BYTES);
  }
}

package io.stagger.formats.location;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies the state of an input's files, whichever copies of them a listing has reached.
 *
 * @param contentDigest covers the name, size and content samples of each file
 * @param checksumDigest covers all bytes of each file; empty unless the listing has read them
 * @param hostDigests each covers the files of one host, with the modification times of its copies
 */
public record InputVersion(String contentDigest, String checksumDigest, Set<String> hostDigests) {
  /** The field of a job's status that has the encoded version of each input by name. */
  public static final String FIELD_NAME = "inputVersions";

  public static InputVersion parse(String text) {
    List<String> digests = List.of(text.split(" ", -1));
    String[] content = digests.getFirst().split(":", 2);
    return new InputVersion(
        content[0],
        content.length > 1 ? content[1] : "",
        Set.copyOf(digests.subList(1, digests.size())));
  }

  public String formatText() {
    String content =
        checksumDigest.isEmpty() ? contentDigest : contentDigest + ":" + checksumDigest;
    return Stream.concat(Stream.of(content), hostDigests.stream().sorted())
        .collect(Collectors.joining(" "));
  }

  /**
   * Returns whether both have the same files, with equal checksums or an unmodified copy in common.
   */
  public boolean matchesVersion(InputVersion other) {
    if (!checksumDigest.isEmpty() && !other.checksumDigest.isEmpty()) {
      return contentDigest.equals(other.contentDigest)
          && checksumDigest.equals(other.checksumDigest);
    }
    return contentDigest.equals(other.contentDigest)
        && (hostDigests.containsAll(other.hostDigests)
            || other.hostDigests.containsAll(hostDigests));
  }
}

package io.stagger.formats.location;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Identifies the state of an input's files, whichever copies of them a listing has reached.
 *
 * @param contentDigest covers the name, size and content samples of each file
 * @param checksumDigest covers all bytes of each file; empty unless the listing has read them
 * @param hostsByDigest each key covers the files of one host, with the modification times of its
 *     copies. Its value names the hosts with those files, and is empty if all hosts have them.
 */
public record InputVersion(
    String contentDigest, String checksumDigest, Map<String, List<String>> hostsByDigest) {
  /** The field of a job's status that has the encoded version of each input by name. */
  public static final String FIELD_NAME = "inputVersions";

  public static InputVersion parse(String text) {
    List<String> digests = List.of(text.split(" ", -1));
    String[] content = digests.getFirst().split(":", 2);
    Map<String, List<String>> hostsByDigest = new HashMap<>();
    for (String copy : digests.subList(1, digests.size())) {
      List<String> parts = List.of(copy.split("[@,]", -1));
      hostsByDigest.put(parts.getFirst(), parts.subList(1, parts.size()));
    }
    return new InputVersion(content[0], content.length > 1 ? content[1] : "", hostsByDigest);
  }

  /** Returns text such as {@code CONTENT:CHECKSUM DIGEST@host-1,host-2 DIGEST@host-3}. */
  public String formatText() {
    var text = new StringBuilder(contentDigest);
    if (!checksumDigest.isEmpty()) {
      text.append(':').append(checksumDigest);
    }
    new TreeMap<>(hostsByDigest)
        .forEach((digest, hosts) ->
            text.append(' ')
                .append(digest)
                .append(hosts.isEmpty() ? "" : "@" + String.join(",", hosts)));
    return text.toString();
  }

  /**
   * Returns whether both have the same files, with equal checksums or an unmodified copy in common.
   */
  public boolean matchesVersion(InputVersion other) {
    if (!checksumDigest.isEmpty() && !other.checksumDigest.isEmpty()) {
      return contentDigest.equals(other.contentDigest)
          && checksumDigest.equals(other.checksumDigest);
    }
    Set<String> digests = hostsByDigest.keySet();
    Set<String> otherDigests = other.hostsByDigest.keySet();
    return contentDigest.equals(other.contentDigest)
        && (digests.containsAll(otherDigests) || otherDigests.containsAll(digests));
  }
}

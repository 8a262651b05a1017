package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingCompletenessTest {
  @TempDir Path directory;

  @Test
  void refusesAGlobThatMatchesADanglingLink() throws IOException {
    writeFiles("disks/0/part-0", "disks/README");
    createLink("disks/1", "../unmounted");

    assertThatThrownBy(() -> listNames("disks/*/part-*")).hasMessageContaining("disks/1");
    assertThat(listNames("disks/[02]/part-*")).containsExactly("disks/0/part-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links", "links/", "links/*/part-*"})
  void listsALinkedDirectoryOnce(String location) throws IOException {
    writeFiles("links/day1/part-0", "links/day2/part-0");
    createLink("links/current", "day2");

    assertThat(listNames(location)).containsExactly("links/day1/part-0", "links/day2/part-0");
    assertThat(listNames("links/c*")).containsExactly("links/current/part-0");
  }

  @Test
  void dropsALinkToAListedFileButKeepsStatedLinksIntoACache() throws IOException {
    writeFiles("links/part-0", "cache/blob");
    Files.writeString(directory.resolve("links/_MANIFEST-0-of-1"), "part-0\npart-1\npart-2\n");
    createLink("links/latest", "part-0");
    createLink("links/part-1", "../cache/blob");
    createLink("links/part-2", "../cache/blob");

    assertThat(listNames("links")).containsExactly("links/part-0", "links/part-1", "links/part-2");
  }

  @Test
  void dropsALinkToAListedLink() throws IOException {
    writeFiles("store/day-2");
    createLink("store/newest", "../links/day-2");
    Files.createDirectory(directory.resolve("links"));
    createLink("links/day-2", "../store/day-2");
    createLink("links/latest", "day-2");
    createLink("links/newest", "../store/newest");

    assertThat(listNames("links")).containsExactly("links/day-2");
  }

  @Test
  void listsLinksToTheEntriesOfADirectoryLikeThatDirectory() throws IOException {
    writeFiles("cache/blob", "store/day-1");
    Files.createDirectory(directory.resolve("links"));
    createLink("store/day-2", "../cache/blob");
    createLink("store/day-3", "../cache/blob");
    createLink("store/latest", "day-3");
    for (String name : List.of("day-1", "day-2", "day-3", "latest")) {
      createLink("links/" + name, "../store/" + name);
    }

    for (String location : List.of("store", "links")) {
      assertThatThrownBy(() -> listNames(location)).hasMessageContaining("link to the same file");
      Files.writeString(directory.resolve(location + "/_MANIFEST"), "day-1\nday-2\nday-3\n");
    }
    assertThat(listNames("store")).containsExactly("store/day-1", "store/day-2", "store/day-3");
    assertThat(listNames("links")).containsExactly("links/day-1", "links/day-2", "links/day-3");
  }

  @Test
  void refusesTwoLinksToAnUnlistedFileWithAThirdName() throws IOException {
    writeFiles("store/x", "links/day-1");
    createLink("links/day-2", "../store/x");
    createLink("links/latest", "../store/x");

    assertThatThrownBy(() -> listNames("links"))
        .hasMessageContainingAll("links/day-2 and ", "links/latest link to the same file");
    assertThat(listNames("links/day-*")).containsExactly("links/day-1", "links/day-2");
    assertThatThrownBy(() -> ShardManifests.writeManifest(directory.resolve("links"), 0, 1))
        .hasMessageContaining("link to the same file");
    Files.writeString(directory.resolve("links/_MANIFEST"), "day-1\nday-2\n");
    assertThatThrownBy(() -> listNames("links")).hasMessageContaining("link to the same file");
  }

  @Test
  void refusesTwoLinksWithTheNameOfAnUnlistedFileUnlessItIsEmpty() throws IOException {
    writeFiles("store/x", "links/day-1/a", "links/day-2/a");
    createLink("links/day-1/x", "../../store/x");
    createLink("links/day-2/x", "../../store/x");

    assertThatThrownBy(() -> listNames("links")).hasMessageContaining("link to the same file");
    Files.writeString(directory.resolve("store/x"), "");
    assertThat(listNames("links")).hasSize(4);
  }

  @Test
  void dropsASecondLinkToAnUnlistedFile() throws IOException {
    writeFiles("store/day-2", "links/day-1");
    createLink("links/day-2", "../store/day-2");
    createLink("links/latest", "../store/day-2");

    assertThat(listNames("links")).containsExactly("links/day-1", "links/day-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links/_MANIFEST", "links/day2/_MANIFEST"})
  void acceptsAManifestWithOrWithoutALink(String name) throws IOException {
    writeFiles("links/day2/a");
    createLink("links/day2/b", "a");
    Path manifest = directory.resolve(name);
    String prefix = name.contains("day2") ? "" : "day2/";
    LocationListing listing;
    for (String text : List.of("%1$sa", "%1$sa\n%1$sb", "%1$sa\n%1$sb\t4")) {
      Files.writeString(manifest, text.formatted(prefix));
      listing = FileAccess.createUnrestricted().listLocation(directory + "/links");
      listing.checkManifests();
      assertThat(listing.getFiles()).hasSize(1);
    }

    Files.writeString(manifest, "%1$sa\n%1$sb\t5".formatted(prefix));
    listing = FileAccess.createUnrestricted().listLocation(directory + "/links");
    assertThatThrownBy(listing::checkManifests).hasMessageContaining("b has 4 bytes");
  }

  @Test
  void takesTheNameOfAnExistingDirectoryLiterally() throws IOException {
    writeFiles("run[1]/a.csv", "run1/b.csv");

    assertThat(listNames("run[1]/*.csv")).containsExactly("run[1]/a.csv");
    assertThatThrownBy(() -> listNames("run[1]/b.csv")).hasMessageContaining("does not exist");
    assertThat(listNames("run[12]/*.csv")).containsExactly("run1/b.csv");
  }

  @Test
  void refusesTwoCompressedCopies() throws IOException {
    writeFiles("links/b.csv.gz", "links/b.csv.bz2");

    assertThatThrownBy(() -> listNames("links")).hasMessageContaining("may hold the same rows");
  }

  @Test
  void refusesARecursiveWildcard() throws IOException {
    writeFiles("links/a/0.csv", "links/a/b/1.csv");

    assertThatThrownBy(() -> listNames("links/**/*.csv")).hasMessageContaining("other depths");
  }

  private void writeFiles(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), "1,2\n");
    }
  }

  private void createLink(String name, String target) throws IOException {
    Files.createSymbolicLink(directory.resolve(name), Path.of(target));
  }

  private List<String> listNames(String location) {
    return FileAccess.createUnrestricted().listFiles(directory + "/" + location).stream()
        .map(file -> directory.relativize(Path.of(file.name())).toString())
        .toList();
  }
}

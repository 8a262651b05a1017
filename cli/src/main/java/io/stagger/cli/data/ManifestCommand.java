package io.stagger.cli.data;

import io.stagger.cli.console.BaseCommand;
import io.stagger.formats.location.ShardManifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stagger manifest}. */
@Command(
    name = "manifest",
    description = {
      "List one producer's input files, so that a job detects a missing shard.",
      "Run it on that producer's machine once its files are complete. It needs no cluster."
    },
    footer = {"%nExample:", "  stagger manifest /data/links/2027-01-08 --shard 7/100"})
public final class ManifestCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "The input directory on this machine.")
  Path directory = Path.of("");

  // A default of 0/1 would state that one machine's files are the whole input.
  @Option(
      names = "--shard",
      required = true,
      paramLabel = "I/N",
      converter = Shard.Converter.class,
      description = "This is producer I of N, counted from 0. The only producer passes 0/1.")
  Shard shard = new Shard(0, 1);

  @Override
  public Integer call() throws IOException {
    Path manifest = ShardManifests.writeManifest(directory, shard.index(), shard.count());
    int fileCount = Files.readAllLines(manifest).size();
    return printResult(
        Map.of("manifest", manifest.toString(), "fileCount", fileCount),
        "Wrote %s, which lists %d files".formatted(manifest, fileCount));
  }
}

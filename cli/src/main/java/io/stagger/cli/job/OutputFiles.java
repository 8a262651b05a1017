package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.location.Evidence;
import io.stagger.formats.location.InputVersion;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.output.TopRows;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that an output on the workers still has the files of its export. */
final class OutputFiles {
  private OutputFiles() {}

  /**
   * Returns whether the hosts that answer have every part of {@code output}, and each host with a
   * part has the files that every machine gets.
   */
  static boolean hasAllFiles(StaggerClient client, JobOutput output) {
    Optional<JobStatus> parts =
        listFiles(client, output, "*/part-*")
            .filter(listing ->
                Evidence.OUTPUT_PARTS
                    .getLabel()
                    .equals(listing.getStringMap(Evidence.FIELD_NAME).get("input")));
    List<String> names =
        output.options().containsKey(ExportOptions.TOP)
            ? List.of(StagedOutput.JOB_FILE, TopRows.FILE_NAME)
            : List.of(StagedOutput.JOB_FILE);
    return parts.isPresent()
        && names.stream()
            .allMatch(name ->
                listFiles(client, output, name)
                    .filter(file -> coversHosts(file, parts.get()))
                    .isPresent());
  }

  private static boolean coversHosts(JobStatus fileListing, JobStatus partListing) {
    Collection<List<String>> fileGroups = listHostGroups(fileListing);
    Set<String> fileHosts = fileGroups.stream().flatMap(List::stream).collect(Collectors.toSet());
    return fileGroups.contains(List.<String>of())
        || listHostGroups(partListing).stream()
            .allMatch(hosts -> !hosts.isEmpty() && fileHosts.containsAll(hosts));
  }

  /** Returns the groups of hosts with equal files. An empty group stands for all hosts. */
  private static Collection<List<String>> listHostGroups(JobStatus listing) {
    String version = listing.getStringMap(InputVersion.FIELD_NAME).getOrDefault("input", "");
    return InputVersion.parse(version).hostsByDigest().values();
  }

  private static Optional<JobStatus> listFiles(
      StaggerClient client, JobOutput output, String glob) {
    JobInput files = JobInput.of(JobFile.resolveName(output.location(), glob));
    try {
      return client.listInput(
          files, RunKey.listAllHosts(client), List.of(), UploadMode.NEVER, null);
    } catch (StaggerException e) {
      if (e.getCode() == ErrorCode.INVALID_INPUT || e.getCode() == ErrorCode.REFUSED) {
        return Optional.empty();
      }
      throw e;
    }
  }
}

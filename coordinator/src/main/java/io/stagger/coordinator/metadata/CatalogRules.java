package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.ImportedOutput;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import java.util.List;
import java.util.Optional;

/** Decides which lookups, imports and exports the {@link OutputCatalog} permits. */
public final class CatalogRules {
  static final int MAX_RECORD_COUNT = 100_000;

  private static final int MAX_NAMED_OUTPUT_COUNT = 10;

  /** What may make a commit of a later attempt acceptable. */
  public enum Remedy {
    /** The end of the export that is publishing. */
    AWAIT_EXPORT,
    /** A new listing, since the record has changed during the attempt. */
    RESTART,
    /** The return of a host that has no member. */
    AWAIT_HOSTS,
    NONE
  }

  /** The reason why a manifest cannot commit. */
  public record Conflict(Remedy remedy, String message) {}

  private final OutputCatalog catalog;
  private final RestoreState restore;
  private final JobTable jobs;
  private final int metadataVersion;

  public CatalogRules(ClusterState state) {
    catalog = state.getOutputs().getCatalog();
    restore = state.getRestore();
    jobs = state.getJobs();
    metadataVersion = state.getMetadataVersion();
  }

  /**
   * Throws {@code REFUSED} if a host may have a higher generation than {@code generation} at {@code
   * path}, which restored metadata lacks. A path without a record has generation 0.
   */
  public void checkVerified(String path, long generation) {
    if (!isVerified(generation)) {
      throw new StaggerException(ErrorCode.REFUSED, describeUnverified(path));
    }
  }

  private boolean isVerified(long generation) {
    return restore.listUnscannedNames().isEmpty()
        || (generation > 0 && generation >= restore.getScope());
  }

  /**
   * Like {@link OutputCatalog#listForHost}, but after a restore it ends before a record with an
   * undecided attempt. A worker would delete the prepared directory, although an unreported host
   * may show that the lost history has recorded it.
   */
  public List<PublishedOutput> listApplicableOutputs(String host, long version) {
    List<PublishedOutput> page = catalog.listForHost(host, version);
    long versionLimit =
        page.stream()
            .filter(output -> hasLaterAttempt(output) && !isVerified(output.getGeneration()))
            .mapToLong(PublishedOutput::getVersion)
            .min()
            .orElse(Long.MAX_VALUE);
    return page.stream().filter(output -> output.getVersion() < versionLimit).toList();
  }

  private static boolean hasLaterAttempt(PublishedOutput output) {
    return output.getAttemptsList().stream()
        .anyMatch(
            attempt -> attempt.getHasEnded() && attempt.getGeneration() > output.getGeneration());
  }

  private String describeUnverified(String path) {
    return "a later output at %s may be on %s"
        .formatted(path, RestoreState.describeUnreported(restore.listUnscannedNames()));
  }

  /** Returns the record at {@code path}, which must have {@code generation}. */
  public PublishedOutput getOutput(String path, long generation) {
    PublishedOutput output =
        catalog
            .findOutput(List.of(path))
            .orElseThrow(() ->
                new StaggerException(
                    ErrorCode.NOT_FOUND, path + " is not a recorded output on the workers"))
            .output();
    if (output.getGeneration() != generation) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "the output %s has generation %d, not %d"
              .formatted(path, output.getGeneration(), generation));
    }
    return output;
  }

  /** Throws {@code CONFLICT} if {@code export} would write a shared output at a recorded path. */
  public void checkSharedExport(ExportSpec export) {
    if (ExportOptions.parse(export.getOptionsMap()).publishShared()
        && export.getLocation().startsWith("/")
        && catalog
            .findOutput(List.of(export.getLocation()))
            .filter(match -> !match.output().getIsDeleted())
            .isPresent()) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "%s is an output on the workers; export on the workers again, or delete it with 'stagger output delete'"
              .formatted(export.getLocation()));
    }
  }

  /** Throws {@code CONFLICT} if {@code host} has the only copy of a part of a current output. */
  public void checkHasNoParts(String host) {
    List<String> locations =
        catalog
            .streamCurrentOutputs()
            .filter(output -> output.getPartHostsList().contains(host))
            .map(PublishedOutput::getLocation)
            .toList();
    if (!locations.isEmpty()) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "%s is not safe to stop, since it has the only copy of parts of %d outputs on the workers, such as %s; export each again with 'stagger job result', or delete it with 'stagger output delete'. Otherwise copy those parts into the same directories of a machine that stays, and stop this machine's workers before you remove them"
              .formatted(
                  host,
                  locations.size(),
                  locations.reversed().stream().limit(MAX_NAMED_OUTPUT_COUNT).toList()));
    }
  }

  /** For an entry of metadata version 0, finds only an export that publishes at the same path. */
  public Optional<Conflict> findConflict(JobStage stage, Manifest manifest) {
    if (manifest.getChecksOutputOrder() && overlapsOtherExport(stage, manifest)) {
      return Optional.of(
          new Conflict(
              Remedy.AWAIT_EXPORT,
              "waiting for another export to " + stage.job().getSpec().getExport().getLocation()));
    }
    if (manifest.getHasOutputGeneration() && !hasCapacity(stage, manifest.getOutputPathHash())) {
      return Optional.of(
          new Conflict(
              Remedy.NONE,
              "cannot add %s, since the cluster records at most %d outputs on the workers; delete one with 'stagger output delete', and export while every machine is up"
                  .formatted(stage.job().getSpec().getExport().getLocation(), MAX_RECORD_COUNT)));
    }
    // An unreported host may have an output that the export must not replace, or a generation above
    // the export's, which other programs would then read.
    if (manifest.getChecksOutputOrder()
        && metadataVersion > 0
        && !isVerified(catalog.getOutput(manifest.getOutputPathHash()).getGeneration())) {
      return Optional.of(
          new Conflict(
              selectAwaitHosts(stage),
              describeUnverified(stage.job().getSpec().getExport().getLocation())));
    }
    if (manifest.getChecksOutputOrder() && !mayReplaceRecord(stage, manifest)) {
      return Optional.of(
          new Conflict(
              Remedy.NONE,
              "the output %s already exists, although no machine that is up has it; pass --overwrite to replace it, or delete it with 'stagger output delete'"
                  .formatted(stage.job().getSpec().getExport().getLocation())));
    }
    return manifest.getImportedOutputsList().stream()
        .flatMap(imported -> findImportConflict(stage, imported).stream())
        .findFirst();
  }

  /** The other export may have named the path through a symbolic link. */
  private boolean overlapsOtherExport(JobStage stage, Manifest checkpoint) {
    return jobs.listActiveJobs().stream()
        .filter(job -> !job.getId().equals(stage.job().getId()))
        .map(job -> JobStage.getLastStage(job).getRecord().getCheckpoint())
        .anyMatch(other ->
            other.getChecksOutputOrder()
                && other.getOutputPathHash() == checkpoint.getOutputPathHash());
  }

  /** A member that has found the recorded generation has checked its {@code job.json} instead. */
  private boolean mayReplaceRecord(JobStage stage, Manifest manifest) {
    PublishedOutput output = catalog.getOutput(manifest.getOutputPathHash());
    ExportSpec export = stage.job().getSpec().getExport();
    return metadataVersion == 0
        || output.getGeneration() == 0
        || output.getIsDeleted()
        || manifest.getObservedGenerationsList().contains(output.getGeneration())
        || ExportOptions.parse(export.getOptionsMap())
            .createPolicy(export.getSourceJobId())
            .isReplaceableJob()
            .test("{\"id\": \"%s\"}".formatted(output.getSourceJobId()));
  }

  /** A new path replaces a deleted record, unless an absent host may still need that. */
  private boolean hasCapacity(JobStage stage, long pathHash) {
    return catalog.getOutputs().size() < MAX_RECORD_COUNT
        || catalog.containsOutput(pathHash)
        || (stage.getAssignment().getAbsentHostsCount() == 0
            && catalog.getOutputs().stream().anyMatch(OutputTable::isReusable));
  }

  private static Remedy selectAwaitHosts(JobStage stage) {
    return stage.getAssignment().getAbsentHostsCount() > 0 ? Remedy.AWAIT_HOSTS : Remedy.NONE;
  }

  private Optional<Conflict> findImportConflict(JobStage stage, ImportedOutput imported) {
    Remedy awaitHosts = selectAwaitHosts(stage);
    Optional<Match> match = catalog.findEnclosingOutput(imported.getPathsList());
    if (match.isPresent() && isOutdated(imported, match.get().output())) {
      PublishedOutput output = match.get().output();
      if (OutputCatalog.isPublishing(output)) {
        return Optional.of(
            new Conflict(Remedy.AWAIT_EXPORT, "waiting for the export to " + match.get().path()));
      }
      Remedy remedy = output.getIsDeleted() || output.getIsReplaced() ? Remedy.NONE : awaitHosts;
      return Optional.of(
          new Conflict(
              stage.getAttemptId() < output.getChangeScope() ? Remedy.RESTART : remedy,
              describeOutdated(imported, match.get())));
    }
    return imported.getGeneration() == 0 || isVerified(imported.getGeneration())
        ? Optional.empty()
        : Optional.of(
            new Conflict(
                awaitHosts, describeUnverified(String.join(", ", imported.getPathsList()))));
  }

  private static boolean isOutdated(ImportedOutput imported, PublishedOutput output) {
    long generation = imported.getGeneration();
    if (output.getIsDeleted()) {
      return generation > 0
          && OutputCatalog.hasHadGeneration(output, generation)
          && !imported.getIsCopy();
    }
    // A higher one is from another path or cluster, so it need not be the later export.
    return generation != output.getGeneration() || output.getIsReplaced();
  }

  private static String describeOutdated(ImportedOutput imported, Match match) {
    if (match.output().getIsDeleted()) {
      return "the output %s was deleted, but a host still has its _GENERATION %d"
          .formatted(match.path(), imported.getGeneration());
    }
    if (imported.getGeneration() > match.output().getGeneration()) {
      return "%s is an output on the workers with generation %d, but a host has the _GENERATION %d there, as from --local or another path; move that directory, export the result again, or delete the record with 'stagger output delete'"
          .formatted(match.path(), match.output().getGeneration(), imported.getGeneration());
    }
    String cause =
        match.output().getIsReplaced()
            ? (match.output().getIsReported()
                ? "a host has a higher generation from before the metadata was restored"
                : "a download has replaced a part of it")
            : "a later export has replaced the %s of the hosts that are up with generation %d"
                .formatted(
                    imported.getGeneration() == 0
                        ? "files"
                        : "_GENERATION " + imported.getGeneration(),
                    match.output().getGeneration());
    return "%s is an output on the workers, and %s; export the result again, or delete it with 'stagger output delete'"
        .formatted(match.path(), cause);
  }
}

package io.stagger.formats.output;

import java.util.Map;

/**
 * The options of an export, apart from its {@link OutputFormat} and {@link TopRows}.
 *
 * @param onWorkers whether each worker writes its parts to its own disk, and publishes them
 * @param publishShared whether workers publish the output at a location that all of them share
 * @param overwrite whether such workers may replace an earlier output
 * @param retry whether {@code overwrite} excludes an output to which a user has added files
 * @param retryOf if not empty, {@code overwrite} covers only this job's output and the exported
 *     job's
 * @param jobJson the content that such workers write to {@code job.json}
 */
public record ExportOptions(
    boolean onWorkers,
    boolean publishShared,
    boolean overwrite,
    boolean retry,
    String retryOf,
    String jobJson) {
  public static final String FORMAT = "format";
  public static final String ON_WORKERS = "on-workers";
  public static final String PUBLISH_SHARED = "publish-shared";
  public static final String OVERWRITE = "overwrite";
  public static final String RETRY = "retry";
  public static final String RETRY_OF = "retry-of";
  public static final String TOP = "top";
  public static final String JOB_JSON = "job-json";

  /** Ends the wait reason of a job whose data is being computed again. */
  public static final String RECOMPUTING_SUFFIX = "; recomputing it";

  /** The error of an export whose location may have parts of a result that has been replaced. */
  public static final String RESULT_REPLACED_MESSAGE =
      "the result was lost during this export, and has been recomputed; export it again, and use a new location if it was staged";

  private static final String MINIMAL_JOB_JSON = "{\"" + StagedOutput.JOB_FILE_FIELD + "\": null}";

  /** Returns false if the client publishes what the workers write. */
  public boolean isPublishedByWorkers() {
    return onWorkers || publishShared;
  }

  /** Returns what these options permit the export of the job {@code jobId} to replace. */
  public ReplacementPolicy createPolicy(String jobId) {
    return new ReplacementPolicy(
        json ->
            (overwrite && (retryOf.isEmpty() || ReplacementPolicy.hasJobId(json, retryOf)))
                || ((overwrite || isPublishedByWorkers())
                    && ReplacementPolicy.hasJobId(json, jobId)),
        overwrite && !retry);
  }

  public static ExportOptions parse(Map<String, String> options) {
    return new ExportOptions(
        Boolean.parseBoolean(options.get(ON_WORKERS)),
        Boolean.parseBoolean(options.get(PUBLISH_SHARED)),
        Boolean.parseBoolean(options.get(OVERWRITE)),
        Boolean.parseBoolean(options.get(RETRY)),
        options.getOrDefault(RETRY_OF, ""),
        options.getOrDefault(JOB_JSON, MINIMAL_JOB_JSON));
  }
}

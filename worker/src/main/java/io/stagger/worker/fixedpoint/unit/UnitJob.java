package io.stagger.worker.fixedpoint.unit;

import static java.util.Objects.requireNonNull;

import io.stagger.api.ErrorCode;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.GraphSummary.ValueStatistics;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.Version1Converter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A job on one graph: it opens units, and reduces their totals. Thread-safe. */
public final class UnitJob {
  private static final SegmentAllocator HEAP_ALLOCATOR =
      (byteCount, _) -> MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);

  /**
   * The share of the mean residual of an edge below which a change is not sent yet. A graph has
   * fewer far rows than edges, so each hop withholds less than this share of the residual.
   */
  private static final double WITHHELD_SHARE = 0.25;

  /** For values that sum to 1, the compact format then takes a few percent of the tolerance. */
  private static final double MIN_COMPACT_TOLERANCE = 5e-7;

  private static final double MAX_COMPACT_SHARE = 0.2;

  private final FixedPointJob job;
  private final StoredGraphMetadata graph;
  private final ExchangeMode mode;
  private final double identity;
  private final Kernel kernel;
  private final CacheBudget cacheBudget = new CacheBudget();

  UnitJob(FixedPointJob job, StoredGraphMetadata graph) {
    this.job = job;
    this.graph = graph;
    mode = ExchangeMode.selectMode(job);
    identity = job.getIdentity();
    kernel = Kernel.create(job);
  }

  /** Creates the job of {@code algorithm}, with the statistics of its vertex values by name. */
  public static UnitJob create(
      FixedPointAlgorithm algorithm,
      JobParameters parameters,
      StoredGraphMetadata graph,
      Map<String, ValueStatistics> statistics) {
    return new UnitJob(
        algorithm instanceof LargeGraphAlgorithm largeAlgorithm
            ? largeAlgorithm.createJob(
                parameters,
                new LargeGraphSummary(
                    graph.getVertexCount(),
                    graph.edgeCount(),
                    graph.textIds(),
                    graph.weighted(),
                    graph.undirected(),
                    statistics))
            : algorithm.createJob(
                parameters, new GraphSummary(Version1Converter.toGraphMetadata(graph), statistics)),
        graph);
  }

  public FixedPointJob getJob() {
    return job;
  }

  public ExchangeMode getMode() {
    return mode;
  }

  public StoredGraphMetadata getGraph() {
    return graph;
  }

  public CacheBudget getCacheBudget() {
    return cacheBudget;
  }

  double getIdentity() {
    return identity;
  }

  Kernel getKernel() {
    return kernel;
  }

  /**
   * Returns the mean of the global {@code residual} for each unit of work, or 0 if it is unknown.
   */
  double computeResidualDensity(double residual) {
    return Double.isFinite(residual)
        ? residual / Unit.computeDenseWork(graph.getVertexCount(), graph.edgeCount())
        : 0;
  }

  /** Returns the cost of pushing every vertex once, in edges. */
  public long computeGraphSize() {
    return graph.edgeCount() + SlowSubgraph.VERTEX_SIZE * graph.getVertexCount();
  }

  /** Returns whether the error of {@link FloatFormat#COMPACT} is probably negligible. */
  public boolean allowsCompactValues() {
    return mode == ExchangeMode.CHANGES && job.getTolerance() >= MIN_COMPACT_TOLERANCE;
  }

  /**
   * Returns whether compact values would take much of the tolerance at the graph's {@code
   * aggregates}, as they do at a high damping. It assumes that the scaled values sum to 1.
   */
  boolean amplifiesCompactError(double[] aggregates) {
    Certificate converged = estimateCertificate(new UnitTotals(0, aggregates, 0));
    double residual = FloatFormat.MEAN_COMPACT_ERROR / converged.resultScale();
    return estimateCertificate(new UnitTotals(residual, aggregates, 0)).errorBound()
        > MAX_COMPACT_SHARE * job.getTolerance();
  }

  /**
   * Returns whether a target list may repeat a target. A receiver then combines up to one term for
   * each unit in sequence, which would raise the least tolerance that a certificate can have.
   */
  boolean allowsRepeatedTargets() {
    return allowsCompactValues() || mode == ExchangeMode.MINIMA || job.getFixedRoundCount() > 0;
  }

  /** Returns the magnitude up to which a change is withheld at the global {@code residual}. */
  double computeSendThreshold(double residual) {
    return WITHHELD_SHARE * computeResidualDensity(residual);
  }

  /** Opens a unit that keeps any copy of {@code content} on the heap. */
  public Unit openUnit(int index, MemorySegment content, Map<String, double[]> vertexValues) {
    return openUnit(index, content, vertexValues, UnaryOperator.identity());
  }

  /**
   * Opens unit {@code index} with the job's initial values.
   *
   * @param content a graph block of any version, which the unit retains
   * @param vertexValues the joined values by name, with NaN for a vertex that has none
   * @param copyStore gets the block that has a converted format or transformed weights, if the job
   *     needs one, and returns the equal bytes that the unit retains instead of {@code content}
   */
  public Unit openUnit(
      int index,
      MemorySegment content,
      Map<String, double[]> vertexValues,
      UnaryOperator<MemorySegment> copyStore) {
    GraphBlock stored = GraphBlock.openBlock(content, graph, index, HEAP_ALLOCATOR);
    Map<String, double[]> completed = ValueChecks.applyDefaults(job, stored, vertexValues);
    if (job instanceof LargeGraphJob largeJob) {
      GraphBlock block = transformWeights(largeJob, stored).storeIfCopied(content, copyStore);
      return new Unit(this, block, largeJob.createProgram(block, completed));
    }
    GraphPartition partition = Version1Converter.toGraphPartition(stored);
    GraphPartition transformed = transformWeights(partition);
    GraphBlock block =
        Arrays.equals(transformed.weights(), partition.weights())
            ? stored
            : GraphBlock.openBlock(
                GraphBlockWriter.encodeBlock(
                    Version1Converter.listEdges(transformed), HEAP_ALLOCATOR),
                graph,
                index,
                HEAP_ALLOCATOR);
    return new Unit(
        this, block.storeIfCopied(content, copyStore), job.createProgram(transformed, completed));
  }

  private static GraphBlock transformWeights(LargeGraphJob job, GraphBlock stored) {
    if (!stored.isWeighted()) {
      return stored;
    }
    double[] weights = requireNonNull(stored.readWeights());
    double[] transformed = job.transformWeights(stored, weights);
    return Arrays.equals(transformed, weights)
        ? stored
        : stored.replaceWeights(transformed, HEAP_ALLOCATOR);
  }

  private GraphPartition transformWeights(GraphPartition stored) {
    double[] weights = stored.weights();
    return weights == null
        ? stored
        : new GraphPartition(
            stored.index(),
            stored.firstVertex(),
            stored.ids(),
            stored.outDegrees(),
            stored.remoteTargets(),
            stored.rowOffsets(),
            stored.sources(),
            job.transformWeights(stored, weights));
  }

  /** Merges the totals of two disjoint sets of units. */
  public UnitTotals reduceTotals(UnitTotals left, UnitTotals right) {
    return new UnitTotals(
        left.residual() + right.residual(),
        job.reduceLocal(left.aggregates(), right.aggregates()),
        Math.max(left.depth(), right.depth()) + 1);
  }

  /**
   * Like {@link #computeCertificate}, for totals that are not exact and understate their depth. If
   * the job rejects them, the bound 0 starts an exact round, whose error has the true numbers.
   */
  public Certificate estimateCertificate(UnitTotals totals) {
    try {
      return computeCertificate(totals);
    } catch (StaggerException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return new Certificate(0, 1);
    }
  }

  /** Returns the job's bound for the totals of all units. */
  public Certificate computeCertificate(UnitTotals totals) {
    return job.reduceGlobal(
        new RoundTotals(totals.residual(), totals.aggregates(), totals.depth()));
  }
}

package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.ScratchPool;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Gives each id of one id range its <em>address</em>: a range and an index in it. A claimed id has
 * the address of its claim. All others follow the claimed vertices of this range, in id order.
 */
final class IndexPhase implements Phase {
  static final String NAME = "index";

  /**
   * For each requesting range: a count, each address's range XOR this range, and each index. The
   * answer to a claim has the vertex's received rows in the place of the index. Or else {@link
   * #DENSE_RESPONSE}, and the deltas of each id minus its index.
   */
  static final int RESPONSES = 0;

  /** The id array of the unclaimed vertices, then the array of their received rows. */
  static final int VERTICES = 1;

  /** In the place of a response's count, which is never 0. */
  static final int DENSE_RESPONSE = 0;

  private final ScratchPool<DenseIndexer> denseIndexers = new ScratchPool<>(DenseIndexer::new);
  private final RangePlan plan;
  private final RangePages pages;
  private final RangeTotals collected;
  private final boolean allowsDenseResponses;

  IndexPhase(RangePlan plan, RangePages pages, RangeTotals collected) {
    this.pages = pages;
    this.plan = plan;
    this.collected = collected;
    allowsDenseResponses =
        !plan.getSettings().textIds()
            && Arrays.stream(collected.vertexCounts()).allMatch(claimedCount -> claimedCount == 0);
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return plan.rangeCount();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of(InputRange.ofPartition(CollectPhase.NAME, CollectPhase.REQUESTS, task));
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    if (!allowsDenseResponses) {
      return new RangeIndexer(task, context).answerRequests();
    }
    return denseIndexers.useObject(indexer -> {
      if (!indexer.tryReadRequests(context.getPieces(0))) {
        return new RangeIndexer(task, context).answerRequests();
      }
      DenseIndexer.Vertices vertices = indexer.answerRequests(task, context.getPieces(0), context);
      return writeVertices(
          vertices.ids(),
          vertices.receivedCounts(),
          Arrays.stream(vertices.receivedCounts()).asLongStream().sum(),
          plan.createPool(),
          context);
    });
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return RangeTotals.sumSummaries(summaries).encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new ResolvePhase(
        plan, pages, allowsDenseResponses, collected.addTotals(RangeTotals.decode(result)));
  }

  @Override
  public Map<String, Double> getMetrics() {
    return Map.of("edgeCount", (double) plan.edgeCount());
  }

  /** Stores the unclaimed vertices, and returns the task's summary. */
  private byte[] writeVertices(
      long[] ids, int[] receivedCounts, long totalReceivedCount, IdPool pool, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    pool.writeIdArray(ids, writer);
    writer.writeIntArray(receivedCounts).flushPiece(context, VERTICES, 0);
    return writer
        .writeNumber(ids.length)
        .writeNumber(pool.sumTextLengths(ids))
        .writeNumber(0)
        .writeNumber(plan.options().computeRowWork(0, totalReceivedCount))
        .writeNumber(0)
        .toByteArray();
  }

  private final class RangeIndexer {
    private final int range;
    private final TaskContext context;
    private final IdPool pool = plan.createPool();
    private final List<Piece> requests;

    /** The start of each piece in {@link #numbers} and {@link #claims}, then their length. */
    private final int[] offsets;

    private final int[] claims;
    private final int[] numbers;

    // By number.
    private final long[] ids;
    private final int[] addressRanges;
    private final int[] addressIndexes;
    private final int[] receivedCounts;

    RangeIndexer(int range, TaskContext context) {
      this.range = range;
      this.context = context;
      requests = context.getPieces(0);
      List<PieceReader> readers = requests.stream().map(PieceReader::new).toList();
      offsets = new int[requests.size() + 1];
      for (int piece = 0; piece < requests.size(); piece++) {
        offsets[piece + 1] = Math.addExact(offsets[piece], readers.get(piece).readInt());
      }
      long[] requestedIds = new long[offsets[requests.size()]];
      claims = new int[requestedIds.length];
      for (int piece = 0; piece < requests.size(); piece++) {
        pool.readIds(readers.get(piece), requestedIds, offsets[piece], offsets[piece + 1]);
        readers.get(piece).readInts(claims, offsets[piece], offsets[piece + 1]);
      }
      IdTable table = new IdTable(requestedIds.length / 4);
      numbers = table.addIds(requestedIds, requestedIds.length);
      ids = table.listIds();
      addressRanges = new int[ids.length];
      addressIndexes = new int[ids.length];
      receivedCounts = new int[ids.length];
    }

    byte[] answerRequests() {
      recordClaims();
      int[] unclaimedNumbers = indexUnclaimedIds();
      long receivedCount = countReceivedRows();
      writeResponses();
      return writeVertices(
          Permutations.gatherLongs(ids, unclaimedNumbers),
          Permutations.gatherInts(receivedCounts, unclaimedNumbers),
          receivedCount,
          pool,
          context);
    }

    private void recordClaims() {
      Arrays.fill(addressRanges, range);
      Arrays.fill(addressIndexes, -1);
      for (int piece = 0; piece < requests.size(); piece++) {
        for (int request = offsets[piece]; request < offsets[piece + 1]; request++) {
          if (claims[request] != 0) {
            addressRanges[numbers[request]] = requests.get(piece).task();
            addressIndexes[numbers[request]] = claims[request] - 1;
          }
        }
      }
    }

    /** Returns the numbers of the unclaimed ids, in id order. */
    private int[] indexUnclaimedIds() {
      int[] unclaimedNumbers = new int[ids.length];
      int count = 0;
      for (int number = 0; number < ids.length; number++) {
        unclaimedNumbers[count] = number;
        count += addressIndexes[number] >>> 31;
      }
      unclaimedNumbers = Arrays.copyOf(unclaimedNumbers, count);
      int[] order = pool.computeOrder(Permutations.gatherLongs(ids, unclaimedNumbers), count);
      int[] sortedNumbers = Permutations.gatherInts(unclaimedNumbers, order);
      for (int index = 0; index < count; index++) {
        addressIndexes[sortedNumbers[index]] = collected.vertexCounts()[range] + index;
      }
      return sortedNumbers;
    }

    /** A vertex receives one row from each other range that has requested it. */
    private long countReceivedRows() {
      long totalCount = 0;
      for (int piece = 0; piece < requests.size(); piece++) {
        int requester = requests.get(piece).task();
        for (int request = offsets[piece]; request < offsets[piece + 1]; request++) {
          int rowCount = addressRanges[numbers[request]] == requester ? 0 : 1;
          receivedCounts[numbers[request]] += rowCount;
          totalCount += rowCount;
        }
      }
      return totalCount;
    }

    private void writeResponses() {
      int[] ranges = Permutations.gatherInts(addressRanges, numbers);
      int[] indexes = Permutations.gatherInts(addressIndexes, numbers);
      for (int request = 0; request < numbers.length; request++) {
        ranges[request] ^= range;
        if (claims[request] != 0) {
          indexes[request] = receivedCounts[numbers[request]];
        }
      }
      PieceWriter writer = new PieceWriter();
      for (int piece = 0; piece < requests.size(); piece++) {
        writer
            .writeNumber(offsets[piece + 1] - offsets[piece])
            .writeInts(ranges, offsets[piece], offsets[piece + 1])
            .writeInts(indexes, offsets[piece], offsets[piece + 1])
            .flushPiece(context, RESPONSES, requests.get(piece).task());
      }
    }
  }
}

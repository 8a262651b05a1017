package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.worker.input.proto.ListedFile;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the hosts that read each file. Usually these are all that see it. If files have copies on
 * scattered hosts, dividing each among its hosts would give every worker many distant fragments.
 * Such a file goes to one host: that which sees the most files adjacent to it, unless it is full.
 */
final class ReaderHosts {
  /** Adjacent files are worth this much imbalance. */
  private static final double MAX_RELATIVE_LOAD = 1.25;

  private final List<ListedFile> files;
  private final Hosts hosts;
  private final BitSet[] hostsByFile;
  private final double meanThreadBytes;
  private final double[] threadBytesByHost;

  // Each host's latest run of consecutive files.
  private final int[] runStarts;
  private final int[] runEnds;

  private ReaderHosts(List<ListedFile> files, Hosts hosts) {
    this.files = files;
    this.hosts = hosts;
    hostsByFile =
        files.stream().map(file -> hosts.selectReaderHosts(file.getHosts())).toArray(BitSet[]::new);
    meanThreadBytes =
        (double) files.stream().mapToLong(ListedFile::getSize).sum()
            / countThreads(Hosts.decodeSet(hosts.getAllHostsSet()));
    threadBytesByHost = new double[hosts.getHostCount()];
    runStarts = new int[hosts.getHostCount()];
    runEnds = new int[hosts.getHostCount()];
  }

  /** Returns a host set for each of {@code files}, which are in input order. */
  static List<ByteString> selectHostSets(List<ListedFile> files, Hosts hosts) {
    return new ReaderHosts(files, hosts).selectHostSets();
  }

  private List<ByteString> selectHostSets() {
    Map<ByteString, Long> scatteredSets = new LinkedHashMap<>();
    files.forEach(file -> scatteredSets.merge(file.getHosts(), file.getSize(), Long::sum));
    scatteredSets
        .entrySet()
        .removeIf(set -> tryDivide(Hosts.decodeSet(set.getKey()), set.getValue()));
    ByteString[] selected = new ByteString[files.size()];
    for (int index = 0; index < selected.length; index++) {
      ByteString hostSet = files.get(index).getHosts();
      selected[index] =
          scatteredSets.containsKey(hostSet) ? Hosts.encodeHost(selectHost(index)) : hostSet;
    }
    return List.of(selected);
  }

  /** Adds {@code byteCount} to the load of {@code hostSet}, unless it is too little to divide. */
  private boolean tryDivide(BitSet hostSet, long byteCount) {
    int hostCount = hostSet.cardinality();
    double threadBytes = (double) byteCount / countThreads(hostSet);
    if (hostCount > 1
        && hostCount < hosts.getHostCount()
        && threadBytes * hostCount < meanThreadBytes / 2) {
      return false;
    }
    hostSet.stream().forEach(host -> threadBytesByHost[host] += threadBytes);
    return true;
  }

  private int selectHost(int fileIndex) {
    double size = (double) files.get(fileIndex).getSize();
    BitSet candidates = hostsByFile[fileIndex];
    int bestHost = -1;
    int bestLength = -1;
    double bestLoad = 0;
    for (int host = candidates.nextSetBit(0); host >= 0; host = candidates.nextSetBit(host + 1)) {
      double load = threadBytesByHost[host] + size / hosts.getThreadCount(host);
      int runLength = measureRun(host, fileIndex);
      int length = load > MAX_RELATIVE_LOAD * meanThreadBytes ? 0 : runLength;
      if (length > bestLength || (length == bestLength && load < bestLoad)) {
        bestHost = host;
        bestLength = length;
        bestLoad = load;
      }
    }
    threadBytesByHost[bestHost] = bestLoad;
    return bestHost;
  }

  private int measureRun(int host, int fileIndex) {
    if (runEnds[host] <= fileIndex) {
      runStarts[host] = fileIndex;
      runEnds[host] = fileIndex;
      while (runEnds[host] < files.size() && hostsByFile[runEnds[host]].get(host)) {
        runEnds[host]++;
      }
    }
    return runEnds[host] - runStarts[host];
  }

  private int countThreads(BitSet hostSet) {
    return hostSet.stream().map(hosts::getThreadCount).sum();
  }
}

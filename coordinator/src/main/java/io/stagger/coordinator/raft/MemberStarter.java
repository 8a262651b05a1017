package io.stagger.coordinator.raft;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a member under the identity that its data directory allows: stored, new or taken over. */
final class MemberStarter {
  private static final Logger LOG = LoggerFactory.getLogger(MemberStarter.class);
  private static final long MIN_USABLE_BYTES = 64 << 10;

  private final RaftSettings settings;
  private final RaftDirectory directory;
  private final StateMachineAdapter.Invoker invoker;
  private final Supplier<byte[]> initialState;
  private final Runnable roleListener;
  private final Consumer<Throwable> failureListener;

  /** {@code initialState} is the snapshot that undoes the partial load of a damaged log. */
  MemberStarter(
      RaftSettings settings,
      RaftDirectory directory,
      StateMachineAdapter.Invoker invoker,
      Supplier<byte[]> initialState,
      Runnable roleListener,
      Consumer<Throwable> failureListener) {
    this.settings = settings;
    this.directory = directory;
    this.invoker = invoker;
    this.initialState = initialState;
    this.roleListener = roleListener;
    this.failureListener = failureListener;
  }

  RaftMember selectAndStartMember() throws IOException {
    Optional<PeerIdentity> stored = directory.readIdentity();
    if (stored.isPresent() && directory.hasStorage(stored.get())) {
      return restartMember(stored.get());
    }
    if (settings.isSoleMember()) {
      throw StaggerException.invalidInput(
          "data directory %s is not formatted, and there is no other coordinator to copy from"
              .formatted(settings.directory()));
    }
    return settings.forceVote() ? startAsLostMember() : startReplacement();
  }

  private RaftMember restartMember(PeerIdentity identity) throws IOException {
    if (!identity.getNodeId().equals(settings.nodeId())) {
      throw StaggerException.invalidInput(
          "data directory %s belongs to coordinator %s, not to %s"
              .formatted(settings.directory(), identity.getNodeId(), settings.nodeId()));
    }
    List<String> initialMembers =
        identity.isFounding() ? List.copyOf(settings.addresses().keySet()) : List.of();
    if (settings.isSoleMember()) {
      return startMember(identity, initialMembers);
    }

    try {
      return startMember(identity, initialMembers);
    } catch (UnreadableLogException e) {
      LOG.warn("Starting as a replacement: {}", e.getMessage());
      invoker.restoreSnapshot(initialState.get());
      return startReplacement();
    }
  }

  private RaftMember startReplacement() throws IOException {
    return startMember(PeerIdentity.createReplacement(settings.nodeId()), List.of());
  }

  /** Takes the identity of the lost disk, because a group without a majority can admit no other. */
  private RaftMember startAsLostMember() throws IOException {
    List<String> members;
    try (var peers = new PeerClient(settings)) {
      members =
          peers.readStatuses(Map.of()).stream()
              .filter(peer -> peer.getMemberIdsCount() > 0)
              .max(Comparator.comparing(VoteGuard::getLastEntry))
              .orElse(PeerStatus.getDefaultInstance())
              .getMemberIdsList();
    }
    PeerIdentity identity =
        members.stream()
            .map(PeerIdentity::new)
            .filter(candidate -> candidate.getNodeId().equals(settings.nodeId()))
            .findAny()
            .orElseThrow(() ->
                new StaggerException(
                    ErrorCode.UNAVAILABLE,
                    "--force-vote on the empty data directory %s needs a running coordinator with a log"
                        .formatted(settings.directory())));
    directory.writeIdentity(identity);
    return startMember(identity, members);
  }

  private RaftMember startMember(PeerIdentity identity, List<String> initialMembers)
      throws IOException {
    new LogValidator(directory.getLogDirectory(identity), directory.openMarker(identity).getEntry())
        .recoverLog();
    var created =
        new RaftMember(
            settings, identity, initialMembers, directory, invoker, roleListener, failureListener);
    try {
      created.start();
    } catch (IOException | RuntimeException e) {
      created.close();
      Throwable cause = Throwables.getRootCause(e);
      if (!created.hasLoadedLog() && isDiskFull()) {
        throw new IOException(
            "cannot open the log in %s, whose disk is full: %s"
                .formatted(settings.directory(), cause),
            e);
      }
      throw created.hasLoadedLog()
          ? new IOException(
              "cannot listen on %s: %s"
                  .formatted(settings.addresses().get(settings.nodeId()), cause),
              e)
          : new UnreadableLogException(
              "cannot load the log in %s: %s".formatted(settings.directory(), cause), e);
    }
    if (created.hasGapBetweenLogAndSnapshot()) {
      created.close();
      throw new UnreadableLogException(
          "entries are missing between the log and the snapshot in %s"
              .formatted(settings.directory()));
    }
    return created;
  }

  /** Opening a log writes small files. Java reports ENOSPC only in a localized message. */
  private boolean isDiskFull() throws IOException {
    return Files.getFileStore(settings.directory()).getUsableSpace() < MIN_USABLE_BYTES;
  }
}

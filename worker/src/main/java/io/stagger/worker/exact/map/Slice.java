package io.stagger.worker.exact.map;

/**
 * A slice whose points this member can read.
 *
 * <p>In each round and placement epoch, at most one member <em>owns</em> a slice, and only the
 * owner may add its sums to those of other slices. Transitions:
 *
 * <ul>
 *   <li>remote to owned: a grant, or the loss of the member that had it;
 *   <li>remote to claimed: that member is suspected, so this one computes backups;
 *   <li>claimed to owned or remote: that member answers, or is lost;
 *   <li>owned to remote: this member grants it, or its partition gets another home.
 * </ul>
 */
public final class Slice<M> {
  private static final int NEVER = Integer.MAX_VALUE;

  private final int id;
  private SliceMapper<M> mapper = new SliceMapper<>();
  private int firstOwnedRound = NEVER;
  private int remoteOwner;
  private boolean isClaimed;

  Slice(int id, int remoteOwner) {
    this.id = id;
    this.remoteOwner = remoteOwner;
  }

  public int getId() {
    return id;
  }

  public SliceMapper<M> getMapper() {
    return mapper;
  }

  /** Replaces the mapper. A running task keeps using the old one. */
  void setMapper(SliceMapper<M> mapper) {
    this.mapper = mapper;
  }

  boolean isOwnedIn(int round) {
    return firstOwnedRound <= round;
  }

  boolean isComputedIn(int round) {
    return isClaimed || isOwnedIn(round);
  }

  public boolean isRemote() {
    return firstOwnedRound == NEVER;
  }

  boolean isClaimed() {
    return isClaimed;
  }

  public int getFirstOwnedRound() {
    return firstOwnedRound;
  }

  /** Returns the member to ask for a remote slice: its thief or its home. */
  int getRemoteOwner() {
    return remoteOwner;
  }

  public void acquireOwnership(int firstRound) {
    firstOwnedRound = firstRound;
  }

  void releaseOwnership(int nextOwner) {
    firstOwnedRound = NEVER;
    remoteOwner = nextOwner;
    isClaimed = false;
  }

  public void setClaimed(boolean isClaimed) {
    this.isClaimed = isClaimed;
  }
}

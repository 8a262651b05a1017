package io.stagger.formats.s3;

import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/**
 * One export's ownership of a prefix.
 *
 * <p>It takes the {@link PublicationClaim} with a conditional write, also from an owner that is
 * alive, since it cannot tell a pause from a crash. It deletes the staging areas that the claim
 * revokes, checks the prefix again, and runs an {@link S3Replacement}. Whenever the prefix is
 * inconsistent, the claim exists, and its owner's staging area has a whole output.
 */
final class S3Publication {
  private static final int MAX_CLAIM_STEP_COUNT = 20;

  /** The token of an export that the workers publish: its job id and its attempt id. */
  private static final Pattern ATTEMPT_TOKEN = Pattern.compile("(.+)-(\\d{1,18})");

  private final S3Writes writes;
  private final S3StagingArea staging;
  private final S3Location target;
  private final S3Location claimLocation;
  private final String token;

  /** Whether this export has sent a claim. */
  private boolean mayOwnClaim;

  /** Whether a request of this or a revoked export may leave the prefix inconsistent. */
  private boolean needsClaim;

  S3Publication(S3Writes writes, S3StagingArea staging) {
    this.writes = writes;
    this.staging = staging;
    target = staging.getTarget();
    token = staging.getToken();
    claimLocation = target.resolveName(PublicationClaim.FILE_NAME);
  }

  /** Returns whether the staging area must stay, because a claim that is needed names it. */
  boolean needsStagingArea() {
    return mayOwnClaim && needsClaim;
  }

  void replaceTarget(StagingArea.TargetCheck check) throws IOException {
    try {
      Map<String, Long> contentSizes = staging.listContentSizes();
      S3TargetState earlier = acquireClaim(check);
      replaceObjects(new S3Replacement(writes, staging, earlier, contentSizes), earlier);
    } catch (IOException | RuntimeException e) {
      try {
        releaseClaim();
      } catch (IOException failure) {
        e.addSuppressed(failure);
      }
      if (needsStagingArea()) {
        throw new IOException(
            "%s; repeat the export, whose staged files stay in %s"
                .formatted(e.getMessage(), staging.getLocation()),
            e);
      }
      if (e instanceof IOException) {
        // A revoked export first notices that the source of a copy is missing.
        staging.checkIntact();
      }
      throw e;
    }
    releaseClaim();
  }

  private void replaceObjects(S3Replacement replacement, S3TargetState earlier) throws IOException {
    replacement.saveBackup();
    needsClaim = true;
    try {
      replacement.addContent();
    } catch (IOException e) {
      try {
        if (findOwnClaim().isEmpty()) {
          replacement.deleteAddedParts();
        } else if (earlier.isConsistent()) {
          replacement.rollBack();
          needsClaim = false;
        }
      } catch (IOException failure) {
        e.addSuppressed(failure);
      }
      throw e;
    }
    // From here on earlier parts may be gone, so only finishing makes the prefix consistent.
    runWithRetry(replacement, S3Replacement::deleteEarlierFiles);
    runWithRetry(replacement, S3Replacement::copyJobFile);
    needsClaim = false;
  }

  /** The SDK does not repeat a request that the server has rejected. */
  private void runWithRetry(S3Replacement replacement, StoreRequest<S3Replacement> step)
      throws IOException {
    try {
      step.send(replacement);
    } catch (IOException e) {
      staging.checkIntact();
      step.send(replacement);
    }
  }

  /** Returns a state that {@code check} accepts, and that no other export can change any more. */
  private S3TargetState acquireClaim(StagingArea.TargetCheck check) throws IOException {
    boolean hasDeletedRevokedAreas = false;
    for (int step = 0; step < MAX_CLAIM_STEP_COUNT; step++) {
      S3TargetState state = S3TargetState.observePrefix(writes, target);
      if (state.claim().filter(this::excludesThisExport).isPresent()) {
        throw S3StagingArea.createOverlapError();
      }
      staging.checkIntact();
      Optional<PublicationClaim> ownClaim =
          state.claim().filter(claim -> claim.owner().equals(token));
      if (ownClaim.isPresent() && !ownClaim.get().revoked().isEmpty() && !hasDeletedRevokedAreas) {
        deleteStagingAreas(ownClaim.get().revoked());
        hasDeletedRevokedAreas = true;
        continue;
      }
      String jobFile = state.readJobFile().orElse(null);
      boolean isClaimCurrent =
          ownClaim.isPresent() && Objects.equals(ownClaim.get().replacedJobFile(), jobFile);
      if (ownClaim.isPresent() && !isClaimCurrent && state.jobFile().isPresent()) {
        // The revoked owner has finished its publication.
        needsClaim = false;
      }
      check.checkTarget(state);
      if (isClaimCurrent) {
        return state;
      }
      if (ownClaim.isEmpty()) {
        needsClaim = state.claim().isPresent();
      }
      mayOwnClaim = true;
      List<String> revoked =
          ownClaim.map(PublicationClaim::revoked).orElseGet(() -> listTokensToRevoke(state));
      writes.putTextIfUnchanged(
          claimLocation,
          new PublicationClaim(token, revoked, jobFile).formatJson(),
          state.claimFile());
    }
    throw new IOException(
        "the server has rejected every conditional write of %s, or lists it under another key, as SeaweedFS does after a backslash"
            .formatted(claimLocation));
  }

  private boolean excludesThisExport(PublicationClaim claim) {
    return claim.revoked().contains(token) || isLaterAttempt(claim.owner());
  }

  /** Includes what killed clients have left. A stale attempt must not fail its successor. */
  private List<String> listTokensToRevoke(S3TargetState state) {
    Set<String> tokens = new TreeSet<>(state.stagingTokens());
    state
        .claim()
        .ifPresent(claim -> {
          tokens.add(claim.owner());
          tokens.addAll(claim.revoked());
        });
    tokens.removeIf(other -> other.isEmpty() || other.equals(token) || isLaterAttempt(other));
    return List.copyOf(tokens);
  }

  private boolean isLaterAttempt(String otherToken) {
    Matcher own = ATTEMPT_TOKEN.matcher(token);
    Matcher other = ATTEMPT_TOKEN.matcher(otherToken);
    return own.matches()
        && other.matches()
        && own.group(1).equals(other.group(1))
        && Long.parseLong(other.group(2)) > Long.parseLong(own.group(2));
  }

  private void deleteStagingAreas(List<String> tokens) throws IOException {
    for (String other : tokens) {
      new S3StagingArea(writes.objects(), target, other).delete();
    }
    // A multipart copy that has all its parts can be completed without its source.
    List<MultipartUpload> uploads =
        writes.listUploadsBelow(target).stream()
            .filter(upload -> {
              String name = upload.key().substring(target.getPrefix().length());
              return name.matches("[^/]+\\.npy") || StagingArea.PART_NAME.matcher(name).matches();
            })
            .toList();
    staging.checkIntact();
    writes.abortUploads(target.bucket(), uploads);
  }

  private Optional<S3Writes.Version> findOwnClaim() throws IOException {
    Optional<S3Writes.Version> file = writes.readText(claimLocation);
    return file.isPresent() && PublicationClaim.parse(file.get().text()).owner().equals(token)
        ? file
        : Optional.empty();
  }

  /** Deletes the own claim, unless it is needed. */
  private void releaseClaim() throws IOException {
    if (mayOwnClaim) {
      Optional<S3Writes.Version> claim = findOwnClaim();
      if (claim.isPresent() && !needsClaim) {
        writes.deleteIfUnchanged(claimLocation, claim.get().entityTag());
      }
      mayOwnClaim = claim.isPresent() && needsClaim;
    }
  }
}

package io.stagger.formats;

import io.stagger.api.StaggerException;

/** What the highest bit of an input's 64-bit integer ids means. */
public enum IdSigns {
  /** No id has that bit. */
  NONE,
  NEGATIVE,
  /** An id is 2^63 or more. */
  UNSIGNED;

  /** Returns the signs of one {@code id}, whose type is signed unless {@code isUnsigned}. */
  public static IdSigns of(long id, boolean isUnsigned) {
    IdSigns signs = isUnsigned ? UNSIGNED : NEGATIVE;
    return id < 0 ? signs : NONE;
  }

  /**
   * Returns the signs of the union of two sets of ids. Throws if two ids could share their bits.
   */
  public IdSigns merge(IdSigns other) {
    if (this != NONE && other != NONE && this != other) {
      throw StaggerException.invalidInput(
          "the input has both negative ids and ids above %d, which no 64-bit type holds; if the same hashes are signed in one file and unsigned in another, convert them to one type; if they are different ids, pass --ids string"
              .formatted(Long.MAX_VALUE));
    }
    return this == NONE ? other : this;
  }
}

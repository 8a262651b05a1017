package io.stagger.formats;

/** The separator of a text file's columns. Detection prefers earlier constants. */
public enum Delimiter {
  /** The default of Hive. */
  CTRL_A('\1'),
  TAB('\t'),
  SEMICOLON(';'),
  COMMA(','),
  PIPE('|'),
  /** Any run of spaces and tabs. */
  SPACE(' ');

  private final byte character;

  Delimiter(char character) {
    this.character = (byte) character;
  }

  public byte getCharacter() {
    return character;
  }
}

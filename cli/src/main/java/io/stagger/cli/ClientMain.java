package io.stagger.cli;

import io.stagger.cli.launcher.EcdsaProvider;

/** The main class of the commands that are only clients of a running cluster. */
final class ClientMain {
  private ClientMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    EcdsaProvider.installProvider();
    Main.main(arguments);
  }
}

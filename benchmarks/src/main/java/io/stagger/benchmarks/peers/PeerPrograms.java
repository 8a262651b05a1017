package io.stagger.benchmarks.peers;

import io.stagger.benchmarks.nightly.TimedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Installs the peers under {@code directory} on first use, and builds their commands. */
record PeerPrograms(Path directory) {
  private static final Path HOME = Path.of(System.getProperty("stagger.home"));
  private static final Path DRIVERS = HOME.resolve("benchmarks/peers");
  private static final Path JDK_TOOLS = Path.of(System.getProperty("java.home"), "bin");

  ProcessBuilder createPythonCommand(Object... arguments) throws IOException, InterruptedException {
    return createCommand(
        List.of(installEnvironment().resolve("bin/python"), DRIVERS.resolve("single_machine.py")),
        arguments);
  }

  ProcessBuilder createSparkCommand(Object... arguments) throws IOException, InterruptedException {
    Path spark = directory.resolve("spark");
    if (!Files.exists(spark.resolve("SparkNightly.class"))) {
      System.err.println("Installing Spark into " + spark);
      TimedProcess.runProcess(
          createCommand(
              List.of(
                  HOME.resolve("mvnw"),
                  "-B",
                  "-q",
                  "-f",
                  DRIVERS,
                  "dependency:3.11.0:copy-dependencies",
                  "-DoutputDirectory=" + spark)));
    }
    String classPath = spark + ":" + spark + "/*";
    TimedProcess.runProcess(
        createCommand(
            List.of(
                JDK_TOOLS.resolve("javac"),
                "-cp",
                classPath,
                "-d",
                spark,
                DRIVERS.resolve("SparkNightly.java"))));
    List<Object> command =
        new ArrayList<>(
            List.of(
                JDK_TOOLS.resolve("java"),
                "-Xms32g",
                "-Xmx32g",
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "--add-modules=jdk.incubator.vector",
                "-Ddev.ludovic.netlib.blas.nativeLibPath="
                    + installEnvironment().resolve("lib/libopenblas.so.0")));
    for (String name :
        List.of(
            "java.lang",
            "java.lang.invoke",
            "java.nio",
            "java.util",
            "sun.nio.ch",
            "jdk.internal.ref",
            "sun.util.calendar")) {
      command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED");
    }
    command.addAll(List.of("-cp", classPath, "SparkNightly"));
    ProcessBuilder builder = createCommand(command, arguments);
    // Spark runs one task on each core, so BLAS must start no threads.
    builder
        .environment()
        .putAll(Map.of("OPENBLAS_NUM_THREADS", "1", "SPARK_LOCAL_IP", "127.0.0.1"));
    return builder;
  }

  private Path installEnvironment() throws IOException, InterruptedException {
    Path environment = directory.resolve("python");
    if (!Files.exists(environment.resolve("bin/python"))) {
      System.err.println(
          "Installing scikit-learn and NetworKit with micromamba into " + environment);
      TimedProcess.runProcess(
          createCommand(
              List.of("micromamba", "create", "-y", "-p", environment, "-c", "conda-forge"),
              "scikit-learn",
              "networkit",
              "pandas",
              "libblas=*=*openblas"));
    }
    return environment;
  }

  private static ProcessBuilder createCommand(List<?> program, Object... arguments) {
    var builder =
        new ProcessBuilder(
            Stream.concat(program.stream(), Stream.of(arguments)).map(String::valueOf).toList());
    // These would keep OpenBLAS from choosing its fastest kernels.
    builder.environment().keySet().removeAll(Set.of("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE"));
    return builder;
  }
}

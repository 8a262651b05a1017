package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher and the cluster commands on directories that a fault or an operator has changed. */
class InstallationStateTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"worker.options,0", "vector.jar,0", "worker.options,4", "vector.jar,4"})
  void aTruncatedCacheFileLeavesTheWorkersTheVectorModule(String name, int length)
      throws IOException {
    String script =
        """
        source "$1/bin/lib/java.sh"
        aot_directory=$2
        describe_installation >"$2/stamp"
        echo content | tee "$2"/{worker.options,unprofiled.options,processor} >"$2/vector.jar"
        describe_worker_files "$2" >"$2/checksums"
        truncate -s %d "$2/$3"
        select_aot_options
        echo "$worker_aot_option"
        """
            .formatted(length);

    assertThat(runBash(script, name))
        .isEqualToIgnoringNewLines("--add-modules=jdk.incubator.vector");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stagger-cli.jar", "stagger-worker.jar"})
  void aCacheIsUnusedAfterAnOlderJarReplacesItsOwn(String name) throws IOException {
    String script =
        """
        mkdir "$2/lib" "$2/cds"
        cp -r "$1/bin" "$2"
        echo old | tee "$2"/lib/stagger-{cli,worker}.jar "$2"/cds/{worker.options,unprofiled.options,processor,vector.jar} >/dev/null
        cksum "$2"/cds/{worker.options,unprofiled.options,processor,vector.jar} >"$2/cds/checksums"
        touch -d 2001-01-01 "$2"/lib/*
        (source "$2/bin/lib/java.sh"; describe_installation >"$2/cds/stamp")
        (source "$2/bin/lib/java.sh"; echo "$client_aot_option")
        echo new >"$2/lib/$3"
        touch -d 2001-01-01 "$2"/lib/*
        (source "$2/bin/lib/java.sh"; echo "$client_aot_option")
        """;

    assertThat(runBash(script, name).lines())
        .containsExactly("-XX:AOTCache=" + directory + "/cds/client.aot", "-Xshare:auto");
  }

  @ParameterizedTest
  @CsvSource({"'', worker.options", "avx1024, unprofiled.options"})
  void profilesAreUsedOnlyOnTheProcessorThatRecordedThem(String otherFlag, String expectedName)
      throws IOException {
    String script =
        """
        source "$1/bin/lib/java.sh"
        aot_directory=$2
        describe_installation >"$2/stamp"
        echo content | tee "$2"/{worker,unprofiled}.options >"$2/vector.jar"
        echo "$(describe_processor)$3" >"$2/processor"
        describe_worker_files "$2" >"$2/checksums"
        select_aot_options
        echo "$worker_aot_option"
        """;

    assertThat(runBash(script, otherFlag))
        .isEqualToIgnoringNewLines("@" + directory.resolve(expectedName));
  }

  @Test
  void aBuildDeselectsTheCachesOfThePreviousJars() throws IOException {
    String script =
        """
        cp -r "$1/bin" "$2"
        cd "$2"
        mkdir -p cli/target/{lib,cds/local}
        echo 'echo new >cli/target/lib/stagger-cli.jar' >mvnw
        chmod +x mvnw
        echo old >cli/target/lib/stagger-cli.jar
        touch -d 2001-01-01 cli/target/lib/* && touch pom.xml
        source "$2/bin/lib/java.sh"
        echo content | tee "$aot_directory"/local/{worker.options,unprofiled.options,vector.jar} >/dev/null
        describe_processor >"$aot_directory/local/processor"
        describe_worker_files "$aot_directory/local" >"$aot_directory/local/checksums"
        describe_installation >"$aot_directory/local/stamp"
        select_aot_options
        echo "$local_aot_option"
        STAGGER_SKIP_BUILD= build_module cli 2>/dev/null
        echo "$local_aot_option"
        """;

    assertThat(runBash(script, "").lines())
        .containsExactly(
            "@" + directory + "/cli/target/cds/local/worker.options",
            "--add-modules=jdk.incubator.vector");
  }

  @Test
  void aScheduledRecordingFollowsTheCommandAndIsRepeatedAfterAnInterruption() throws IOException {
    String script =
        """
        cp -r "$1/bin" "$2"
        cd "$2"
        unset STAGGER_SKIP_CDS
        mkfifo events
        prefix="source '$2/bin/lib/java.sh'; train_and_assemble() { echo recording >events; exit; }"
        bash -c "$prefix; schedule_aot_caches cluster; echo ended"
        cat events
        source "$2/bin/lib/java.sh"
        train_and_assemble() { echo repeated >>runs; }
        create_aot_caches cluster 2>/dev/null
        create_aot_caches cluster
        cat runs
        """;

    assertThat(runBash(script, "").lines()).containsExactly("ended", "recording", "repeated");
  }

  @Test
  void aCommandIgnoresACacheWithZeroedPages() throws IOException {
    String script =
        """
        source "$1/bin/lib/java.sh"
        (run_java -XX:AOTMode=record -XX:AOTConfiguration="$2/conf" -cp "$cli_jar" -version) >/dev/null 2>&1
        (run_java -XX:AOTMode=create -XX:AOTConfiguration="$2/conf" -XX:AOTCache="$2/aot" -cp "$cli_jar") >/dev/null 2>&1
        size=$(stat -c %s "$2/aot")
        chmod u+w "$2/aot"
        truncate -s $((size / 2)) "$2/aot"
        truncate -s "$size" "$2/aot"
        run_java -XX:ErrorFile="$2/crash" -XX:AOTCache="$2/aot" -cp "$cli_jar" io.stagger.cli.Main --version
        """;

    assertThat(runBash(script, "")).contains("Stagger ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LC_ALL=C", "LC_ALL=xx_XX.UTF-8", "LC_TIME=xx_XX.UTF-8"})
  void fileNamesAreUtf8WithoutAnInstalledLocale(String variable) throws IOException {
    String script =
        """
        source "$1/bin/lib/java.sh"
        unset LC_ALL
        export LANG=C.UTF-8 "$3" 2>/dev/null
        run_java -XshowSettings:properties -version 2>&1
        """;

    assertThat(runBash(script, variable)).contains("sun.jnu.encoding = UTF-8");
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank --input small/part, true",
    "wcc --local --input=small --output large, true",
    "pagerank --input large, false",
    "pagerank --input links, false",
    "pagerank --input s3://bucket/small, false",
    "pagerank --dataset small, false",
    "kmeans --input small, false"
  })
  void onlyAGraphJobOnSmallLocalFilesCountsAsSmall(String arguments, boolean expected)
      throws IOException {
    String script =
        """
        source "$1/bin/lib/small-job.sh"
        cd "$2"
        mkdir small large links
        truncate -s 9M small/part large/part-{0,1}
        ln -s ../large links
        is_small_graph_job $3 && echo true || echo false
        """;

    assertThat(runBash(script, arguments)).isEqualToIgnoringNewLines(Boolean.toString(expected));
  }

  @ParameterizedTest
  @CsvSource({"kmeans, true", "pagerank, false"})
  void aLocalGraphJobHasNoPatternOfCompileThresholds(String command, boolean hasPattern)
      throws IOException {
    String script =
        """
        export STAGGER_SKIP_BUILD=1 STAGGER_JAVA_OPTIONS=-XX:+PrintVMOptions
        "$1/bin/stagger" "$3" --local --help 2>&1
        """;

    assertThat(runBash(script, command).contains("CompileThresholdScaling")).isEqualTo(hasPattern);
  }

  @Test
  void stopFindsTheNodesOfAMovedDirectory() throws IOException {
    Path original = directory.resolve("original");
    Path moved = directory.resolve("moved");
    Launcher.runCommand(
            directory,
            "cluster start --cluster original --workers 2 --coordinators 1 --worker-memory 128m")
        .requireSuccess();
    Files.move(original, moved);
    Files.createSymbolicLink(original, moved);
    try {
      var result = Launcher.runCommand(directory, "cluster stop --cluster moved --json");

      assertThat(result.parseJson().get("stopped")).hasSize(3);
    } finally {
      Files.delete(original);
      Files.move(moved, original);
      Launcher.runCommand(directory, "cluster stop --cluster original");
    }
  }

  /** Passes the checkout, the test's directory and {@code argument} to {@code script}. */
  private String runBash(String script, String argument) throws IOException {
    return Shell.runScript(
        "bash -ec \"$1\" bash \"$2\" \"$3\" \"$4\"",
        script,
        System.getProperty("stagger.home"),
        directory,
        argument);
  }
}

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stagger</groupId>
    <artifactId>stagger-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>stagger-api</artifactId>
  <description>What a job author compiles against.</description>

  <build>
    <plugins>
      <!-- A jar that was compiled against the last release must link against this API. -->
      <plugin>
        <groupId>com.github.siom79.japicmp</groupId>
        <artifactId>japicmp-maven-plugin</artifactId>
        <version>1.1.0</version>
        <configuration>
          <oldVersion>
            <file>
              <path>${project.basedir}/src/test/releases/stagger-api-9d369297.jar</path>
            </file>
          </oldVersion>
          <parameter>
            <breakBuildOnBinaryIncompatibleModifications>true</breakBuildOnBinaryIncompatibleModifications>
            <!-- This includes a new abstract method in an interface that a job implements. -->
            <breakBuildOnSourceIncompatibleModifications>true</breakBuildOnSourceIncompatibleModifications>
            <!-- No manual has described these storage codecs. -->
            <excludes>
              <exclude>io.stagger.api.graph.BitPacker</exclude>
              <exclude>io.stagger.api.graph.ColumnReader</exclude>
              <exclude>io.stagger.api.graph.ColumnWriter</exclude>
              <exclude>io.stagger.api.graph.GraphBlockCodec</exclude>
            </excludes>
          </parameter>
        </configuration>
        <executions>
          <execution>
            <phase>verify</phase>
            <goals>
              <goal>cmp</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

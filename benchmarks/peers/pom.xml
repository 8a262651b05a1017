<?xml version="1.0" encoding="UTF-8"?>
<!-- Not a module of the build: `benchmark peers` resolves Spark's jars from it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.stagger</groupId>
  <artifactId>stagger-spark-peer</artifactId>
  <version>0.2.0</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-mllib_2.13</artifactId>
      <version>4.3.0</version>
    </dependency>
    <!-- Maven would select an older version than Spark needs. -->
    <dependency>
      <groupId>org.scala-lang</groupId>
      <artifactId>scala-library</artifactId>
      <version>2.13.18</version>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsync</groupId>
    <artifactId>epochsync-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>epochsync-bench</artifactId>
  <description>The workload runner, reference model and history checker.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

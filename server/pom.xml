<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsync</groupId>
    <artifactId>epochsync-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>epochsync-server</artifactId>
  <description>The HTTP API, authentication, admission control and wiring.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

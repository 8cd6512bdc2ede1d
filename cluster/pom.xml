<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsync</groupId>
    <artifactId>epochsync-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochsync-cluster</artifactId>
  <description>Partitions on a node, routing, outbox shipping, leases, the send gate and the controller.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-core</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-consensus</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>

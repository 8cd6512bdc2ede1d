<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsync</groupId>
    <artifactId>epochsync-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochsync-core</artifactId>
  <description>The partition state machine, cursor rules and page planning.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsync</groupId>
      <artifactId>epochsync-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
      <version>0.31.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>de.thetaphi</groupId>
        <artifactId>forbiddenapis</artifactId>
        <configuration>
          <signaturesFiles>
            <signaturesFile>${project.basedir}/forbidden-apis.txt</signaturesFile>
          </signaturesFiles>
        </configuration>
        <executions>
          <execution>
            <phase>process-classes</phase>
            <goals>
              <goal>check</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

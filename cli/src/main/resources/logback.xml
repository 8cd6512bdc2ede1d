<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.epochsync.cli.warmup.WarmUpLogFilter"/>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX",UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.epochsync" level="${EPOCHSYNC_LOG_LEVEL:-INFO}"/>
  <logger name="io.microraft" level="ERROR"/>
  <!-- It logs the values that fail a format, and warns of annotations that start with x-. -->
  <logger name="com.networknt" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>

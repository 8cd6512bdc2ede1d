<!-- Outside the resources, so that the test jar does not configure other modules' logging. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.epochsync" level="${consensus.logLevel:-OFF}"/>
  <root level="ERROR">
    <appender-ref ref="console"/>
  </root>
</configuration>

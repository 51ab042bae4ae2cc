<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.tarn" level="INFO"/>
  <root level="${kafka.log.level:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>

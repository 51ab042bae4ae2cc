<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{ISO8601} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.tarn" level="${TARN_LOG:-INFO}"/>
  <logger name="dev.tarn.security.Audit" level="INFO"/>
  <!-- Warns many times a second while a peer is down. -->
  <logger name="org.apache.kafka.clients.NetworkClient" level="ERROR"/>
  <root level="${TARN_LIBRARY_LOG:-ERROR}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>

<configuration>
  <appender name="trace" class="dev.tarn.simulation.TraceAppender"/>
  <root level="WARN">
    <appender-ref ref="trace"/>
  </root>
</configuration>

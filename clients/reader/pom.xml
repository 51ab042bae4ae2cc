<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tarn</groupId>
    <artifactId>tarn</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tarn-reader</artifactId>
  <description>The Java client for a service that only reads: no Kafka, and its libraries renamed</description>

  <dependencies>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-client-plain</artifactId>
      <version>${project.version}</version>
      <!-- It is inside the jar. -->
      <optional>true</optional>
    </dependency>
    <!-- These keep their names. Avro's records are in the API, and Avro hands us Jackson's nodes. zstd's native code can't be
         renamed, and logging is the application's. -->
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.avro</groupId>
      <artifactId>avro</artifactId>
      <exclusions>
        <exclusion>
          <groupId>org.apache.commons</groupId>
          <artifactId>commons-compress</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <!-- The test runs these jars too, so they must be built. -->
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-push</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-embedded</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise the last build's shaded jar would be shaded again. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <id>renamed</id>
            <phase>package</phase>
            <configuration>
              <artifactSet>
                <includes>
                  <include>dev.tarn:*</include>
                  <include>com.dynatrace.hash4j:*</include>
                  <include>com.fasterxml.jackson.dataformat:*</include>
                  <include>com.github.ben-manes.caffeine:*</include>
                  <include>com.google.guava:*</include>
                  <include>com.google.protobuf:*</include>
                  <include>io.netty:*</include>
                </includes>
              </artifactSet>
              <filters combine.children="append">
                <filter>
                  <artifact>dev.tarn:tarn-log</artifact>
                  <excludes><exclude>dev/tarn/log/Kafka*</exclude></excludes>
                </filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- The oldest releases that the jars work beside: the libraries that they share, and an application's own. -->
      <id>tests</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <id>oldest</id>
                <phase>package</phase>
                <goals><goal>copy</goal></goals>
                <configuration>
                  <outputDirectory>${project.build.directory}/oldest</outputDirectory>
                  <artifactItems>
                    <item><groupId>org.apache.avro</groupId><artifactId>avro</artifactId><version>1.12.0</version></item>
                    <item><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId><version>2.15.4</version></item>
                    <item><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId><version>2.15.4</version></item>
                    <item><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-annotations</artifactId><version>2.15.4</version></item>
                    <item><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>1.7.36</version></item>
                    <item><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId><version>1.5.6-4</version></item>
                    <item><groupId>io.micrometer</groupId><artifactId>micrometer-core</artifactId><version>1.12.13</version></item>
                    <item><groupId>io.micrometer</groupId><artifactId>micrometer-commons</artifactId><version>1.12.13</version></item>
                    <item><groupId>org.apache.kafka</groupId><artifactId>kafka-clients</artifactId><version>3.9.1</version></item>
                    <item><groupId>io.netty</groupId><artifactId>netty-common</artifactId><version>4.1.118.Final</version></item>
                    <item><groupId>io.netty</groupId><artifactId>netty-buffer</artifactId><version>4.1.118.Final</version></item>
                    <item><groupId>io.netty</groupId><artifactId>netty-transport</artifactId><version>4.1.118.Final</version></item>
                  </artifactItems>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>

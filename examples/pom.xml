<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of its own, to copy from. Build it with: mvn -Dtarn.repository=file:/path/to/dist/maven package -->
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>tarn-examples</artifactId>
  <version>1</version>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>17</maven.compiler.release>
    <tarn.version>0.7.0</tarn.version>
    <tarn.repository>${project.baseUri}../dist/maven</tarn.repository>
  </properties>

  <repositories>
    <repository>
      <id>tarn</id>
      <url>${tarn.repository}</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-client</artifactId>
      <version>${tarn.version}</version>
    </dependency>
    <!-- This one is for EmbeddedMembers alone, and needs Java 25. -->
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-embedded</artifactId>
      <version>${tarn.version}</version>
    </dependency>
    <!-- These two are for SparkPush alone. -->
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-spark</artifactId>
      <version>${tarn.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>4.3.0</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>.</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
    </plugins>
  </build>
</project>

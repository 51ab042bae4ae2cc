<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tarn</groupId>
    <artifactId>tarn</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tarn-check</artifactId>
  <description>Records clients while nodes fail, and checks the record against a model of the manual</description>

  <properties>
    <!-- It is test code, so NullAway is off. It stores ordinals, and compares versions by identity. The rest are matters of style. -->
    <errorprone.own>-Xep:NullAway:OFF -Xep:EnumOrdinal:OFF -Xep:ReferenceEquality:OFF -Xep:IdentityHashMapUsage:OFF -Xep:BadInstanceof:OFF -Xep:AssignmentExpression:OFF -Xep:StringSplitter:OFF -Xep:UnnecessaryLambda:OFF</errorprone.own>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tarn</groupId>
      <artifactId>tarn-embedded-plain</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

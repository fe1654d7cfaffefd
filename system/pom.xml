<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.saltmarsh</groupId>
    <artifactId>saltmarsh-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>saltmarsh-system</artifactId>
  <packaging>pom</packaging>

  <modules>
    <module>wire</module>
    <module>auction</module>
    <module>pricing</module>
    <module>shading-pricer</module>
    <module>cpu-pricer</module>
    <module>protocol</module>
    <module>io</module>
    <module>raft</module>
    <module>receipts</module>
    <module>admin</module>
    <module>console</module>
    <module>node</module>
    <module>tools</module>
    <module>cli</module>
  </modules>

  <properties>
    <junit.configuration>
      jqwik.database=
      jqwik.reporting.onlyfailures=true
      junit.jupiter.execution.timeout.default=5m
    </junit.configuration>
  </properties>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <executions>
            <execution>
              <!-- Tests use the fixtures of lower modules. Maven resolves these jars even when it skips the tests. -->
              <goals>
                <goal>test-jar</goal>
              </goals>
              <configuration>
                <skip>false</skip>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <properties>
            <configurationParameters>${junit.configuration}</configurationParameters>
          </properties>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <properties>
            <configurationParameters>${junit.configuration}</configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Used by bin/fuzz. -->
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>

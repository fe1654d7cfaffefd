<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.saltmarsh</groupId>
    <artifactId>saltmarsh-system</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>saltmarsh-console</artifactId>
  <description>The web console: JavaScript modules that the browser loads unbundled, and the routes that serve them.</description>

  <properties>
    <!-- The type checker reads the libraries' declarations here too. -->
    <library.directory>${project.build.directory}/libraries</library.directory>
    <mapper.class>org.codehaus.plexus.components.io.filemappers.RegExpFileMapper</mapper.class>
    <mapper.pattern>^META-INF/resources/[^/]+/([^/]+)/[^/]+/</mapper.pattern>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.saltmarsh</groupId>
      <artifactId>saltmarsh-io</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/web</directory>
        <excludes><exclude>*.d.ts</exclude></excludes>
        <targetPath>console</targetPath>
      </resource>
      <resource>
        <directory>../../docs</directory>
        <includes><include>*.md</include></includes>
        <targetPath>console/manual</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}</directory>
        <includes><include>*/LICENSE*</include></includes>
        <targetPath>META-INF/licenses</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/bootstrap/dist/css</directory>
        <includes><include>bootstrap.min.css</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/chart.js/dist</directory>
        <includes><include>chart.umd.min.js</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/dompurify/dist</directory>
        <includes><include>purify.es.mjs</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/htm/dist</directory>
        <includes><include>htm.module.js</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/marked/lib</directory>
        <includes><include>marked.esm.js</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/preact/dist</directory>
        <includes><include>preact.module.js</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
      <resource>
        <directory>${library.directory}/preact/hooks/dist</directory>
        <includes><include>hooks.module.js</include></includes>
        <targetPath>console/lib</targetPath>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>generate-resources</phase>
            <goals><goal>unpack</goal></goals>
            <configuration>
              <outputDirectory>${library.directory}</outputDirectory>
              <includes>**/*.ts,**/*.mts,**/LICENSE*,**/*.module.js,**/*.min.js,**/*.esm.js,**/*.es.mjs,**/bootstrap.min.css</includes>
              <!-- Each mapper drops the prefix and the version from the paths. -->
              <artifactItems>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>bootstrap</artifactId>
                  <version>5.3.9</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>chart.js</artifactId>
                  <version>4.6.4</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>dompurify</artifactId>
                  <version>3.4.6</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
                <artifactItem>
                  <groupId>org.mvnpm</groupId>
                  <artifactId>htm</artifactId>
                  <version>3.1.1</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>marked</artifactId>
                  <version>18.4.1</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>preact</artifactId>
                  <version>10.28.0</version>
                  <fileMappers><mapper implementation="${mapper.class}"><pattern>${mapper.pattern}</pattern><replacement>$1/</replacement></mapper></fileMappers>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

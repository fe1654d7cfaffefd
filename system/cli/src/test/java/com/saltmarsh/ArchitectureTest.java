package com.saltmarsh;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("com.saltmarsh");

    /** The code that the simulator runs. */
    private static final String[] DETERMINISTIC_PACKAGES =
            expandPackages("protocol.. pricing auction openrtb campaign wire");

    private static final String NONDETERMINISTIC_MEMBERS = String.join(
            "|",
            "java\\.lang\\.System\\.(?!arraycopy).*",
            "java\\.lang\\.(Thread|ThreadLocal|Runtime|Process\\w*)[.$].*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.time\\.((Clock|InstantSource)\\..*|\\w+\\.now\\(.*)",
            "java\\.util\\.((Splittable)?Random\\.<init>\\(\\)|UUID\\.randomUUID\\(\\)|Timer\\..*)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            ".*\\.parallel\\w*\\(.*");

    @Test
    void deterministicCodeUsesNoLibraryWithIoOrThreads() {
        classes()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(DETERMINISTIC_PACKAGES)
                        .or(resideInAnyPackage(
                                "",
                                "java.lang..",
                                "java.math",
                                "java.nio",
                                "java.nio.charset",
                                "java.time..",
                                "java.util",
                                "java.util.function",
                                "java.util.regex",
                                "java.util.stream",
                                "com.alibaba.fastjson2..",
                                "com.fasterxml.jackson..",
                                "com.github.luben.zstd",
                                "com.ibm.icu..",
                                "it.unimi.dsi.fastutil..",
                                "org.jsoup..",
                                "org.jspecify.."))
                        .or(belongToAnyOf(IOException.class, URLEncoder.class)))
                .check(CLASSES);
    }

    @Test
    void deterministicCodeUsesNoClockThreadOrUnseededRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                // It uses the clock and the scheduler only when two threads conflict.
                .and()
                .doNotHaveFullyQualifiedName("com.saltmarsh.auction.SequenceLock")
                .should()
                .accessTargetWhere(describe(
                        "the target is nondeterministic",
                        access -> access.getTarget().getFullName().matches(NONDETERMINISTIC_MEMBERS)))
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            wire,             wire
            pricing,          pricing
            campaign,         wire
            openrtb,          wire campaign
            auction,          wire campaign openrtb
            protocol.model,   wire campaign
            protocol.message, wire protocol.model
            protocol,         protocol.model protocol.message wire
            protocol.ledger,  protocol.model protocol.message protocol wire campaign
            protocol.wallet,  protocol.model protocol.message protocol protocol.ledger
            protocol.cell,    protocol.model protocol.message protocol protocol.bidder
            protocol.bidder,  protocol.model protocol.message protocol campaign openrtb auction pricing
            security,         os
            os,               os
            process,          security
            transport,        wire security os
            socket,           os transport
            http,             security transport
            raft,             wire os security transport
            receipt..,        wire security os transport campaign protocol..
            """)
    void packageDependsOnlyOnLowerLayers(String name, String allowedNames) {
        classes()
                .that()
                .resideInAnyPackage(expandPackages(name))
                .should()
                .onlyDependOnClassesThat(resideOutsideOfPackage("com.saltmarsh..")
                        .or(resideInAnyPackage(expandPackages(name + " " + allowedNames))))
                .check(CLASSES);
    }

    @Test
    void nodesUseNoTool() {
        noClasses()
                .that()
                .resideInAnyPackage(expandPackages("node.."))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(expandPackages("load.. verify cluster cli"))
                .check(CLASSES);
    }

    @Test
    void toolsUseNoNode() {
        noClasses()
                .that()
                .resideInAnyPackage(expandPackages("load.. verify cluster admin.client"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(expandPackages("node.. admin admin.format raft receipt.. protocol.. cli"))
                .check(CLASSES);
    }

    @Test
    void raftLibraryIsUsedInOnePackage() {
        noClasses()
                .that()
                .resideOutsideOfPackages(expandPackages("raft.."))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.alipay..")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("com.saltmarsh.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    private static String[] expandPackages(String names) {
        return Stream.of(names.split(" ")).map(name -> "com.saltmarsh." + name).toArray(String[]::new);
    }
}

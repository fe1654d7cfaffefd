package com.saltmarsh.verify;

import com.saltmarsh.verify.Check.Verdict;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Counts the violations of one check, and keeps the first few. */
final class Violations {
    private static final int MAX_EXAMPLES = 5;

    private final Check.Name name;
    private final List<String> examples = new ArrayList<>();
    private long count;

    Violations(Check.Name name) {
        this.name = name;
    }

    static String formatSeconds(long micros) {
        return BigDecimal.valueOf(micros / 1_000, 3) + " s";
    }

    void addViolation(String description) {
        if (count++ < MAX_EXAMPLES) {
            examples.add(description);
        }
    }

    long getCount() {
        return count;
    }

    Check toCheck(boolean isExercised, String evidence) {
        Verdict withoutViolations = isExercised ? Verdict.PASSED : Verdict.NOT_EXERCISED;
        return new Check(
                name, count > 0 ? Verdict.VIOLATED : withoutViolations, evidence, count, List.copyOf(examples));
    }
}

package com.saltmarsh.verify;

import java.util.List;

/**
 * The result of checking one promise or rule.
 *
 * @param evidence what the check examined, or what it lacked
 * @param examples the first violations
 */
public record Check(Name name, Verdict verdict, String evidence, long violationCount, List<String> examples) {

    /** What is checked, in the order of a report. */
    public enum Name {
        P1("P1 no overspend"),
        P2("P2 cut-off"),
        P3("P3 return"),
        P4("P4 reports"),
        P5("P5 no stall"),
        P6("P6 daily limit"),
        RELEASE("Release"),
        DELIVERY("Delivery"),
        ANSWERS("Answers"),
        ACCOUNTING("Accounting"),
        EXHAUSTION("Exhaustion"),
        EDITS("Edits"),
        RECEIPTS("Receipts");

        private final String title;

        Name(String title) {
            this.title = title;
        }

        public String getTitle() {
            return title;
        }
    }

    /** A check that the run gave no opportunity to fail does not pass. */
    public enum Verdict {
        PASSED,
        VIOLATED,
        NOT_EXERCISED
    }
}

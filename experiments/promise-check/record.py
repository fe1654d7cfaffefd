"""Loads a run's record into DuckDB, and runs each check on it and on a mutated copy."""

import contextlib
import os
from pathlib import Path

import duckdb

from checks import CHECKS

SUMMARY_QUERIES = {
    "Impressions": "SELECT coalesce(reason, 'status ' || status), count(*) FROM impressions GROUP BY ALL",
    "Receipts": "SELECT status, count(*) FROM receipts GROUP BY ALL",
    "Writes by status": "SELECT status, count(*) FROM writes GROUP BY ALL",
    "Campaigns that reached their budget": """SELECT kind, count_if(c.budget_micros - spent_micros < max_price_micros) AS reached_count
        FROM campaigns c JOIN final_reports USING (campaign_id) GROUP BY ALL HAVING reached_count > 0""",
    "Local days that reached their daily budget": """SELECT kind, count(DISTINCT (campaign_id, day)) FROM daily_bids JOIN campaigns USING (campaign_id)
        WHERE daily_budget_micros - day_micros < max_price_micros GROUP BY ALL""",
}


def open_record(directory):
    database = duckdb.connect(config={"threads": len(os.sched_getaffinity(0)), "memory_limit": "10GB", "temp_directory": str(directory / "spill")})
    script = Path(__file__).resolve().with_name("tables.sql").read_text()
    with contextlib.chdir(directory):
        database.execute(script)
    return database


def count_cases(database, check):
    """Returns the numbers of judged cases and of violations."""
    return database.sql(f"SELECT count(*), count(*) FILTER (is_violated) FROM ({check.query})").fetchone()


def detects_mutation(database, check):
    database.begin()
    try:
        database.execute(check.mutation)
        return count_cases(database, check)[1] > 0
    finally:
        database.rollback()


def print_verdicts(directory):
    """Returns whether every check that is not timed has held, and has detected its mutation."""
    database = open_record(directory)
    for title, query in SUMMARY_QUERIES.items():
        print(f"{title}: {dict(sorted(database.sql(query).fetchall()))}")
    has_passed = True
    for check in CHECKS:
        case_count, violation_count = count_cases(database, check)
        if violation_count:
            verdict = "MISSED" if check.is_timed else "VIOLATED"
        else:
            verdict = "HELD" if case_count and detects_mutation(database, check) else "UNTESTED"
        has_passed &= verdict == "HELD" or check.is_timed
        print(f"{verdict:8} {check.promise:8} {check.description}: {violation_count:,} of {case_count:,}", flush=True)
        if violation_count:
            violations = database.sql(f"SELECT * EXCLUDE (is_violated) FROM ({check.query}) WHERE is_violated LIMIT 3")
            for row in violations.fetchall():
                print(" " * 18 + " ".join(f"{name}={value}" for name, value in zip(violations.columns, row)))
    return has_passed

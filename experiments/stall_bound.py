"""Measures the misses that process stalls cause under idealized slice policies. See journal/slice-recalls.md."""

import math
import random

CELL_COUNT = 32
DEADLINE_MS = 10
STEPS_PER_MS = 4


def draw_stalled_steps(generator: random.Random, duration_ms: float) -> set[int]:
    """Returns the time steps in which one process is stalled, with the distribution of the `tunneled` network."""
    steps: set[int] = set()
    start_ms = -100.0
    while (start_ms := start_ms + generator.expovariate(1 / 200)) < duration_ms:
        end_ms = start_ms + min(100, 2 * generator.paretovariate(1.6))
        steps.update(range(round(start_ms * STEPS_PER_MS), round(end_ms * STEPS_PER_MS)))
    return steps


def simulate_cascade(generator: random.Random, holder_count: int, duration_ms: int) -> float:
    """Returns the miss share when every request can spend any running holder's money at once."""
    step_count = duration_ms * STEPS_PER_MS
    stalls = [draw_stalled_steps(generator, duration_ms) for _ in range(holder_count)]
    campaigns: list[tuple[float, list[float]]] = []
    first_unspent_index = first_entitled_index = 0
    wins_by_step: list[list[tuple[int, float]]] = []
    miss_count = 0.0
    for step in range(step_count):
        running_holders = [holder for holder in range(holder_count) if step not in stalls[holder]]
        demand = 250 / STEPS_PER_MS
        wins = [] if running_holders else [(first_entitled_index + 1, demand)]
        index = first_unspent_index
        while running_holders and demand > 0:
            while len(campaigns) <= index + 1:
                price_count = 222 * 10 ** generator.random()
                campaigns.append((price_count, [price_count / holder_count] * holder_count))
            balances = campaigns[index][1]
            reachable = sum(balances[holder] for holder in running_holders)
            if (spent := min(demand, reachable)) > 0:
                for holder in running_holders:
                    balances[holder] *= 1 - spent / reachable
                wins.append((index, spent))
                demand -= spent
            index += 1
        wins_by_step.append(wins)
        while campaigns and sum(campaigns[first_unspent_index][1]) == 0:
            first_unspent_index += 1
        while campaigns and sum(campaigns[first_entitled_index][1]) < 0.05 * campaigns[first_entitled_index][0]:
            first_entitled_index += 1
        if (sent_step := step - DEADLINE_MS * STEPS_PER_MS) >= 0:
            miss_count += sum(count for winner, count in wins_by_step[sent_step] if winner > first_entitled_index)
    return miss_count / (250 * duration_ms)


def simulate_flash_crowd(generator: random.Random, price_count: int, wallet_share: float) -> float:
    """Returns the miss share of a fixed split at 100,000 requests/s. Grants take no time, and only the wallet stalls."""
    stalled_steps = draw_stalled_steps(generator, 200)
    slices = [math.floor(price_count * (1 - wallet_share) / CELL_COUNT)] * CELL_COUNT
    wallet_count = price_count - sum(slices)
    remaining_count = price_count
    loss_times_ms = []
    now_ms = 0.0
    while remaining_count >= 0.05 * price_count:
        now_ms += 0.01
        cell = generator.randrange(CELL_COUNT)
        if slices[cell] > 0:
            slices[cell] -= 1
        elif wallet_count > 0 and int(now_ms * STEPS_PER_MS) not in stalled_steps:
            wallet_count -= 1
        else:
            loss_times_ms.append(now_ms)
            continue
        remaining_count -= 1
    miss_count = sum(time_ms + DEADLINE_MS < now_ms for time_ms in loss_times_ms)
    return miss_count / (miss_count + price_count - remaining_count)


def main() -> None:
    generator = random.Random(1)
    for holder_count in (1, 2, 8, 21, 33):
        print(f"cascade, holder_count={holder_count}: {simulate_cascade(generator, holder_count, 300_000):.2%} misses")
    for wallet_share in (0, 0.04, 0.12, 0.25, 0.5, 1):
        violation_count = sum(simulate_flash_crowd(generator, 800, wallet_share) >= 0.01 for _ in range(10_000))
        print(f"flash crowd, wallet_share={wallet_share}: {violation_count / 10_000:.2%} of campaigns miss 1% or more")


if __name__ == "__main__":
    main()

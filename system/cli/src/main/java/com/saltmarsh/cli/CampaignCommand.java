package com.saltmarsh.cli;

import picocli.CommandLine.Command;

/** {@code saltmarsh campaign}. */
@Command(
        name = "campaign",
        description = "Create, change and inspect campaigns. Budgets are in dollars, and prices in dollars CPM.",
        subcommands = {
            CampaignEditCommands.Create.class,
            CampaignQueryCommands.Get.class,
            CampaignQueryCommands.ListAll.class,
            CampaignEditCommands.Update.class,
            CampaignEditCommands.Pause.class,
            CampaignEditCommands.Resume.class,
            CampaignFileCommands.Import.class,
            CampaignFileCommands.Export.class,
            CampaignQueryCommands.Explain.class,
            CampaignQueryCommands.Audit.class,
            SpendCommand.class
        },
        footer = {
            "",
            "Examples:",
            "  saltmarsh campaign list --data-dir data",
            "  export SALTMARSH_WALLET_URL=http://127.0.0.1:7400 SALTMARSH_ADMIN_TOKEN=...",
            "  saltmarsh campaign import campaigns.csv --dry-run"
        })
final class CampaignCommand {}

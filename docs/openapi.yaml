openapi: 3.1.0
info:
  title: Saltmarsh
  version: 0.4.0
  description: >-
    Gateways serve /openrtb2/bid, wallet replicas serve /v1, and every node serves the health endpoints.
    Amounts are integers in micros: 1 USD is 1,000,000 micros.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:7400", description: The first wallet replica of a local cluster}
security:
  - adminToken: []
  - readOnlyToken: []
paths:
  /openrtb2/bid:
    servers:
      - {url: "http://127.0.0.1:7409", description: The first gateway of a local cluster}
    post:
      operationId: requestBid
      tags: [bidding]
      summary: Run an auction. Every bid in the response is charged, whether or not it wins.
      security: [{bidToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [id, imp], description: An OpenRTB 2.5 or 2.6 bid request}
      responses:
        "200":
          description: At most one bid for each impression
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BidResponse"}
        "204":
          description: No bid
          headers:
            X-No-Bid-Reason:
              schema: {enum: [no-match, budget, timeout, overload, unavailable, test]}
        "400": {$ref: "#/components/responses/RefusedBid"}
        "401": {$ref: "#/components/responses/RefusedBid"}
        "413": {$ref: "#/components/responses/RefusedBid"}
        "415": {$ref: "#/components/responses/RefusedBid"}
  /v1/campaigns:
    get:
      operationId: listCampaigns
      tags: [campaigns]
      summary: Search, sort and list campaigns
      parameters:
        - {name: campaign_id, in: query, schema: {type: string}, description: Only this campaign}
        - $ref: "#/components/parameters/AdvertiserId"
        - $ref: "#/components/parameters/Status"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/Search"
        - {name: excluded_list_id, in: query, schema: {type: string}, description: Only the campaigns that exclude this list}
        - name: sort
          in: query
          schema: {type: string, pattern: "^-?(created|name|spent|spend_rate|budget|budget_used|pace|end_time)$", default: created}
          description: A leading - sorts in descending order. Ties are in order of creation. pace is spent_micros over expected_spent_micros, or 1 without a schedule.
        - {name: view, in: query, schema: {enum: [full, summary], default: full}, description: A summary omits targeting and creatives}
        - {name: totals, in: query, schema: {type: boolean, default: false}, description: Adds totals over all pages}
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page. The last page has no next_page_token.
          content:
            application/json:
              schema:
                type: object
                required: [campaigns, list_version]
                properties:
                  list_version: {type: string, description: For the list_version parameter of a write}
                  campaigns:
                    type: array
                    items: {anyOf: [{$ref: "#/components/schemas/Campaign"}, {$ref: "#/components/schemas/CampaignSummary"}]}
                  totals:
                    type: object
                    description: Of all campaigns that match the filters, from the last committed figures
                    required: [campaign_count, budget_micros, spent_micros, spend_micros_per_second, state_counts]
                    properties:
                      campaign_count: {type: integer}
                      budget_micros: {type: integer, description: May exceed 64 bits}
                      spent_micros: {type: integer}
                      spend_micros_per_second: {type: integer}
                      state_counts: {type: object, additionalProperties: {type: integer}, description: Ignores the state filter}
                  delivery:
                    type: object
                    description: For each campaign of the page, by id
                    additionalProperties:
                      type: object
                      required: [state, spent_micros, today_spent_micros]
                      properties:
                        state: {enum: [active, not_started, daily_budget_reached, exhausted, paused, ended]}
                        spent_micros: {type: integer}
                        today_spent_micros: {type: integer}
                        expected_spent_micros: {type: integer, description: As in a spend report}
                        spend_micros_per_second: {type: integer, description: Over the last 10 s. Absent if stale and just after a start.}
                        stale: {const: true, description: Present if spent_micros is more than 2 s old}
                  next_page_token: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}:
    parameters: [{$ref: "#/components/parameters/CampaignId"}]
    get:
      operationId: getCampaign
      tags: [campaigns]
      summary: Get a campaign
      responses:
        "200": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putCampaign
      tags: [campaigns]
      summary: Create a campaign, or replace the version that the request names. A pause or a lower budget is acknowledged once it binds.
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - {name: If-None-Match, in: header, schema: {type: string}, description: "* refuses an existing campaign"}
        - $ref: "#/components/parameters/Overwrite"
        - $ref: "#/components/parameters/ListVersion"
        - $ref: "#/components/parameters/ConfirmHighPrice"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Campaign"}
      responses:
        "200": {$ref: "#/components/responses/Campaign"}
        "201": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}:pause:
    post:
      operationId: pauseCampaign
      tags: [campaigns]
      summary: Pause a campaign. No request sent after the response gets its bid.
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/CampaignId"
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}:resume:
    post:
      operationId: resumeCampaign
      tags: [campaigns]
      summary: Let a paused campaign bid again. If-Match is required.
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/CampaignId"
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}/explain:
    get:
      operationId: explainCampaign
      tags: [campaigns]
      summary: Say why a campaign is not spending
      parameters: [{$ref: "#/components/parameters/CampaignId"}]
      responses:
        "200":
          description: The reasons, of which there are none if the campaign can spend
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns:import:
    post:
      operationId: importCampaigns
      tags: [campaigns]
      summary: Create and update many campaigns in one commit
      description: An invalid or conflicting line refuses the whole import. If spend passes a lower budget after the commit, only that campaign's change is undone, and the 409 says so.
      security: [{adminToken: []}]
      parameters:
        - {name: max_differences, in: query, schema: {type: integer, minimum: 0}, description: Limits the differences that a dry run lists}
        - {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Overwrite"
        - $ref: "#/components/parameters/ListVersion"
        - {name: If-Match, in: header, schema: {type: string}, description: "* means overwrite=true, and a tag is a list_version"}
        - $ref: "#/components/parameters/ConfirmHighPrice"
      requestBody:
        required: true
        description: "At most 128 MiB, also after decoding Content-Encoding: gzip"
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Campaign"}
          text/csv:
            schema: {type: string}
      responses:
        "200":
          description: The counts and, for a dry run, the differences
          content:
            application/json:
              schema:
                type: object
                required: [dry_run, created, updated, unchanged, skipped_campaign_ids, paused_campaign_ids]
                properties:
                  dry_run: {type: boolean}
                  created: {type: integer}
                  updated: {type: integer}
                  unchanged: {type: integer}
                  skipped_campaign_ids:
                    type: array
                    items: {type: string}
                    description: The campaigns that changed after the export, and that the file does not edit
                  paused_campaign_ids:
                    type: array
                    items: {type: string}
                    description: The campaigns that are created paused, because a pause of their id got 404
                  list_version: {type: string, description: Only in a dry run. An import with it makes these changes or none.}
                  differences: {type: array, items: {$ref: "#/components/schemas/Difference"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns:export:
    get:
      operationId: exportCampaigns
      tags: [campaigns]
      summary: Get campaigns in the form that an import accepts
      parameters:
        - {name: format, in: query, schema: {enum: [ndjson, csv], default: ndjson}}
        - $ref: "#/components/parameters/AdvertiserId"
        - $ref: "#/components/parameters/Status"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/Search"
        - {name: excluded_list_id, in: query, schema: {type: string}, description: Only the campaigns that exclude this list}
      responses:
        "200":
          description: One line per campaign, or one CSV row per creative
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Campaign"}
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists:
    get:
      operationId: listLists
      tags: [campaigns]
      summary: List the shared exclusion lists, without their values
      responses:
        "200":
          description: Every list, in order of first creation
          content:
            application/json:
              schema:
                type: object
                required: [lists]
                properties: {lists: {type: array, items: {$ref: "#/components/schemas/ListSummary"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists/{id}:
    parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}]
    get:
      operationId: getList
      tags: [campaigns]
      summary: Get a list, with its version as ETag
      responses:
        "200":
          description: The list
          content:
            application/json:
              schema: {$ref: "#/components/schemas/List"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putList
      tags: [campaigns]
      summary: Create or replace a list. It binds before the response. Removing a value needs If-Match.
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/List"}
      responses:
        "200":
          description: The stored list, with its version as ETag
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ListSummary"}
        "201":
          description: The created list, with its version as ETag
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ListSummary"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteList
      tags: [campaigns]
      summary: Delete a list. Gets 409 while a campaign uses it.
      security: [{adminToken: []}]
      responses:
        "200":
          description: The list is deleted
          content:
            application/json:
              schema: {type: object, required: [deleted], properties: {deleted: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: listAuditEntries
      tags: [campaigns]
      summary: List campaign changes, newest first
      parameters:
        - {name: campaign_id, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page. The last page has no next_page_token.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
                  next_page_token: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}/spend:
    get:
      operationId: getSpendReport
      tags: [spend]
      summary: Get a campaign's spend. A report more than 2 s old is refused with 503.
      parameters: [{$ref: "#/components/parameters/CampaignId"}, {$ref: "#/components/parameters/AllowStale"}]
      responses:
        "200":
          description: The report
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SpendReport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/spend:
    get:
      operationId: listSpendReports
      tags: [spend]
      summary: Get every campaign's spend
      parameters: [{$ref: "#/components/parameters/AllowStale"}]
      responses:
        "200":
          description: One line per campaign. Without allow_stale, a stale line has no figures.
          content:
            application/x-ndjson:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/SpendReport"
                  - type: object
                    required: [campaign_id, stale]
                    properties:
                      campaign_id: {type: string}
                      stale: {const: true}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [cluster]
      summary: List nodes and cell leases
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways:
    get:
      operationId: listGateways
      tags: [gateways]
      summary: Get each gateway's traffic counters and faults, at most 500 ms old
      responses:
        "200":
          description: The registered gateways. One that does not answer within 1 s has no status.
          content:
            application/json:
              schema:
                type: object
                required: [gateways]
                properties:
                  gateways:
                    type: array
                    items:
                      type: object
                      required: [name]
                      properties:
                        name: {type: string}
                        status:
                          type: object
                          description: Counts since the gateway's start
                          required: [uptime_millis, request_count, unserved_count, invalid_count, bid_count, bid_micros, alerts]
                          properties:
                            uptime_millis: {type: integer}
                            request_count: {type: integer}
                            unserved_count: {type: integer, description: "No-bids for timeout, overload or unavailable"}
                            invalid_count: {type: integer, description: Responses with status 400}
                            bid_count: {type: integer}
                            bid_micros: {type: integer}
                            alerts: {type: array, items: {type: string}, description: The runbook's alerts whose condition holds now}
        default: {$ref: "#/components/responses/Problem"}
  /v1/leases/{id}:write-off:
    post:
      operationId: writeOffLease
      tags: [cluster]
      summary: Charge all that an in-doubt lease could have spent as presumed spend. This cannot be undone.
      security: [{adminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/LeaseId"}
        - name: expected_micros
          in: query
          description: "The `write_off_micros` that `/v1/cluster` showed. Any other charge is refused with 409."
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The charge, and the current nodes and leases
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster", required: [charged_micros]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/leases/{id}:confirm-log:
    post:
      operationId: confirmLog
      tags: [cluster]
      summary: State that a lease's copied or restored receipt log is complete, and that its writer has stopped
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/LeaseId"}]
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{name}:
    delete:
      operationId: removeNode
      tags: [cluster]
      summary: Remove a gateway or wallet replica that will not return from the list of nodes
      security: [{adminToken: []}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, required: true, schema: {type: string}, description: "The node's version in /v1/cluster, in quotation marks, or *"}
        - name: confirm_erased
          in: query
          description: States that the node's data directory is erased or lost. Without it, removing the last of several gateways gets 409.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topology:forget:
    post:
      operationId: forgetLocation
      tags: [cluster]
      summary: Deregister the gateways and bidders of a host or a zone that is gone for good. This can lower the floor.
      security: [{adminToken: []}]
      parameters:
        - {name: host_id, in: query, schema: {type: string}, description: Exactly one of host_id and zone is required}
        - {name: zone, in: query, schema: {type: string}}
        - {name: expected_version, in: query, required: true, schema: {type: integer, minimum: 0}, description: "The topology_version of /v1/cluster. If one of the nodes has registered since, the answer is 412."}
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:
    get:
      operationId: listReplicas
      tags: [replicas]
      summary: Get each wallet replica's state. This needs no quorum, if the replica has had one since its start.
      responses:
        "200": {$ref: "#/components/responses/Replicas"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:change:
    post:
      operationId: changeReplicas
      tags: [replicas]
      summary: Add and remove replicas in one step. The response follows the commit.
      security: [{adminToken: []}]
      parameters:
        - {name: If-Match, in: header, required: true, schema: {type: string}, description: "The version in /v1/replicas, in quotation marks, or *"}
        - {name: add, in: query, schema: {type: array, items: {$ref: "#/components/schemas/RaftAddress"}}}
        - {name: remove, in: query, schema: {type: array, items: {$ref: "#/components/schemas/RaftAddress"}}}
      responses:
        "200": {$ref: "#/components/responses/Replicas"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:transfer-leadership:
    post:
      operationId: transferLeadership
      tags: [replicas]
      summary: Make the given replica, or any live follower, the leader
      security: [{adminToken: []}]
      parameters:
        - {name: to, in: query, schema: {$ref: "#/components/schemas/RaftAddress"}}
      responses:
        "200": {$ref: "#/components/responses/Replicas"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:override-vote-filter:
    post:
      operationId: overrideVoteFilter
      tags: [replicas]
      summary: Let a restarted replica vote without its peers. With an emptied or restored disk, this can overspend.
      security: [{adminToken: []}]
      parameters:
        - {name: If-Match, in: header, required: true, schema: {type: string}, description: "The replica's last_log_index in /v1/replicas, in quotation marks, or *"}
        - {name: replica, in: query, required: true, schema: {$ref: "#/components/schemas/RaftAddress"}}
      responses:
        "200": {$ref: "#/components/responses/Replicas"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/time:
    get:
      operationId: getTime
      tags: [time]
      summary: Show ledger time, and the offsets of the replicas' clocks
      responses:
        "200": {$ref: "#/components/responses/Time"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/time:correct:
    post:
      operationId: correctTime
      tags: [time]
      summary: Lower ledger time to the clocks of most replicas
      security: [{adminToken: []}]
      parameters:
        - {name: expected_correction_count, in: query, required: true, schema: {type: integer, minimum: 0}, description: "The correction_count in /v1/time. Another value gets 412."}
      responses:
        "200": {$ref: "#/components/responses/Time"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/pricer:
    get:
      operationId: getPricer
      tags: [pricer]
      summary: Show the cluster's pricer
      responses:
        "200": {$ref: "#/components/responses/Pricer"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPricer
      tags: [pricer]
      summary: Select the pricer. Bidders without it get no requests.
      security: [{adminToken: []}]
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}}
        - {name: expected_version, in: query, required: true, schema: {type: integer, minimum: 0}, description: The version that GET returned. Another gets 412.}
      responses:
        "200": {$ref: "#/components/responses/Pricer"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removePricer
      tags: [pricer]
      summary: Return to the built-in prices
      security: [{adminToken: []}]
      parameters:
        - {name: expected_version, in: query, required: true, schema: {type: integer, minimum: 0}, description: The version that GET returned. Another gets 412.}
      responses:
        "200": {$ref: "#/components/responses/Pricer"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:
    get:
      operationId: getUpgrade
      tags: [upgrade]
      summary: Show the active cluster version, and the newest that each node supports
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:finalize:
    post:
      operationId: finalizeUpgrade
      tags: [upgrade]
      summary: Raise the active cluster version. This cannot be undone.
      security: [{adminToken: []}]
      parameters:
        - {name: version, in: query, required: true, schema: {type: integer, minimum: 1}, description: "The newest_version in /v1/upgrade. Gets 409 while a node lacks it, and changes nothing if it is not above the active one."}
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:self:
    get:
      operationId: getOwnToken
      tags: [tokens]
      summary: Get the name and scope of the caller's token
      responses:
        "200":
          description: The token of the Authorization header
          content:
            application/json:
              schema:
                type: object
                required: [name, scope]
                properties: {name: {type: string}, scope: {$ref: "#/components/schemas/Scope"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      tags: [tokens]
      summary: List the tokens, without secrets
      security: [{adminToken: []}]
      responses:
        "200":
          description: Every valid token
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TokenList"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addToken
      tags: [tokens]
      summary: Create a token
      security: [{adminToken: []}]
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$"}}
        - {name: scope, in: query, required: true, schema: {$ref: "#/components/schemas/Scope"}}
        - {name: revocation_count, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "The name's entry in the list's revocation_counts. Another value gets 412."}
      responses:
        "201":
          description: Every reachable node accepts the token. No other call returns its secret.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NewToken"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      tags: [tokens]
      summary: Revoke a token other than the caller's. After a 503, the listed nodes may accept it for one lease TTL.
      security: [{adminToken: []}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: No node accepts the token
          content:
            application/json:
              schema: {type: object, required: [revoked], properties: {revoked: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/receipts:
    get:
      operationId: exportReceipts
      tags: [receipts]
      summary: Stream each confirmed bid once, and each presumed one once per charged campaign. A response without its last chunk is incomplete.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: The first date or time to include}
        - {name: to, in: query, schema: {type: string}, description: The first date or time to exclude}
        - {name: campaign_id, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/ExportFormat"
        - $ref: "#/components/parameters/AllowIncomplete"
      responses:
        "200":
          description: One line per receipt, not ordered by time
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Receipt"}
            text/csv:
              schema: {type: string}
        "410": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/spend/daily:
    get:
      operationId: listDailySpend
      tags: [receipts]
      summary: Stream each campaign's bids and spend per UTC day, including pruned days
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date}, description: The first day to include}
        - {name: to, in: query, required: true, schema: {type: string, format: date}, description: The first day to exclude}
        - $ref: "#/components/parameters/AdvertiserId"
        - {name: campaign_id, in: query, schema: {type: string}, description: Only this campaign's rows}
        - $ref: "#/components/parameters/ExportFormat"
        - $ref: "#/components/parameters/AllowIncomplete"
      responses:
        "200":
          description: One line per day, campaign and advertiser with spend, ordered by day and then by the campaigns' creation
          headers:
            X-Final-Before:
              schema: {type: string, format: date}
              description: Every day before this one is final, including those without a row
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/DailyRow"}
            text/csv:
              schema: {type: string}
        "410": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/receipts:status:
    get:
      operationId: getReplicationStatus
      tags: [receipts]
      summary: Count the receipt log records that have too few reachable copies, or none
      responses:
        "200":
          description: Both counts are 0 when any one node may be retired
          content:
            application/json:
              schema:
                type: object
                required: [under_replicated_records, unreachable_records]
                properties:
                  under_replicated_records: {type: integer}
                  unreachable_records: {type: integer}
                  archived_records: {type: integer}
                  legacy_archived_records: {type: integer, description: The archived records that are read from the keys of a release before 0.4.0}
                  unreachable_nodes: {type: array, items: {type: string}, description: The registered nodes that do not answer}
                  archive_failures: {type: object, additionalProperties: {type: string}, description: The last error by node name}
        default: {$ref: "#/components/responses/Problem"}
  /v1/receipts:rescan-archive:
    post:
      operationId: rescanArchive
      tags: [receipts]
      summary: Make the wallet's index of the archive agree with its objects
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/AllowIncomplete"
        - name: adopt_legacy_keys
          in: query
          description: Also index the objects of releases before 0.4.0 of which this cluster has no record. Set it only if no other cluster has used the archive.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/Progress"
      responses:
        "200":
          description: The records that the index lacked, and those that the archive lacks
          content:
            application/json:
              schema:
                type: object
                required: [added_extents, removed_extents]
                properties:
                  added_extents: {$ref: "#/components/schemas/Extents"}
                  removed_extents: {$ref: "#/components/schemas/Extents"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/ProgressLine"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/receipts:reconcile:
    get:
      operationId: reconcileReceipts
      tags: [receipts]
      summary: Compare every campaign's receipts with its spend
      parameters:
        - $ref: "#/components/parameters/Progress"
      responses:
        "200":
          description: The comparison, also when it finds a difference
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Reconciliation"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/ProgressLine"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/receipts:prune:
    post:
      operationId: pruneReceipts
      tags: [receipts]
      summary: Delete old receipts that were exported, and keep their totals in the ledger
      security: [{adminToken: []}]
      parameters:
        - {name: before, in: query, required: true, schema: {type: string}, description: The first date or time to keep}
        - name: export_count
          in: query
          description: The number of exported rows that the prune deletes. Required unless it deletes none, or is a dry run
          schema: {type: integer, minimum: 0}
        - name: export_digest
          in: query
          description: The digest of those rows, as receipts.md defines it. Another count or digest is refused with 409
          schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
        - {name: include_scope, in: query, schema: {type: boolean}, description: Add `scope` to the result}
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/AllowIncomplete"
        - $ref: "#/components/parameters/Progress"
      responses:
        "200":
          description: The prune is committed. The nodes delete the files within seconds.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PruneResult"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/ProgressLine"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/wallet:backup:
    get:
      operationId: getBackup
      tags: [receipts]
      summary: Get a consistent copy of the ledger
      security: [{adminToken: []}]
      responses:
        "200":
          description: The file that `saltmarsh wallet restore` reads
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/wallet:finish-restore:
    post:
      operationId: finishRestore
      tags: [receipts]
      summary: Charge the bids that a restored ledger lacks, and allow bidding again
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/AllowIncomplete"
        - name: If-Match
          in: header
          description: "The restore_version in /v1/cluster, in quotation marks, or *. Required with allow_incomplete or confirm_gateways, except in a dry run."
          schema: {type: string}
        - name: confirm_gateways
          in: query
          description: The comma-separated names of all gateways that have bid since the backup. A 409 asks for them if no reachable node can prove the list.
          schema: {type: string}
        - $ref: "#/components/parameters/Progress"
      responses:
        "200":
          description: The spend since the backup
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RestoreResult"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/ProgressLine"}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      tags: [health]
      summary: Check that the process runs. It does not depend on other nodes.
      security: []
      responses:
        "200": {description: The process runs, content: {text/plain: {}}}
  /healthz/metrics:
    get:
      operationId: getHealthMetrics
      tags: [health]
      summary: Get the Prometheus gauges of readiness, leadership and wallet connections. It needs no quorum.
      security: []
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
  /readyz:
    get:
      operationId: getReadiness
      tags: [health]
      summary: Check that the node can serve
      security: []
      responses:
        "200": {description: Ready, content: {text/plain: {}}}
        "503": {description: "Starting, catching up, draining or disconnected", content: {text/plain: {}}}
  /metrics:
    get:
      operationId: getMetrics
      tags: [health]
      summary: Get Prometheus metrics
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
        "401": {description: No read-only or admin token}
        "503":
          description: No wallet quorum has confirmed the node's tokens within the lease TTL. A gateway's response has no body.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer}
    readOnlyToken: {type: http, scheme: bearer}
    bidToken: {type: http, scheme: bearer}
  parameters:
    ConfirmHighPrice:
      {name: confirm_high_price, in: query, schema: {type: boolean, default: false}, description: "Allows a CPM above 1,000 USD"}
    CampaignId: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    LeaseId: {name: id, in: path, required: true, schema: {type: integer}}
    AdvertiserId: {name: advertiser_id, in: query, schema: {type: string}}
    Status: {name: status, in: query, schema: {enum: [active, paused]}}
    State: {name: state, in: query, schema: {enum: [active, not_started, daily_budget_reached, exhausted, paused, ended]}, description: The state in delivery}
    Search: {name: search, in: query, schema: {type: string}, description: "Up to 16 words, each of which must occur in the name, id or advertiser_id, without case"}
    PageSize: {name: page_size, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    PageToken: {name: page_token, in: query, schema: {type: string}, description: An earlier next_page_token}
    AllowStale:
      name: allow_stale
      in: query
      schema: {enum: ["false", "true", local], default: "false"}
      description: >-
        Return the last known figures of a stale report. Without a quorum, local returns this replica's figures, which can
        be below another replica's earlier report, and true returns 503.
    DryRun: {name: dry_run, in: query, schema: {type: boolean, default: false}}
    ExportFormat:
      name: format
      in: query
      schema: {enum: [ndjson, csv, raw-csv], default: ndjson}
      description: csv escapes text for spreadsheets. raw-csv has exact text and no byte order mark, for databases and scripts
    AllowIncomplete:
      {name: allow_incomplete, in: query, schema: {type: boolean, default: false}, description: Accept missing receipts}
    Progress:
      {name: progress, in: query, schema: {type: boolean, default: false}, description: Respond with ProgressLine NDJSON}
    IfMatch:
      name: If-Match
      in: header
      schema: {type: string}
      description: The ETag that the campaign must have, or * for any. A write that needs a version and names none gets 428.
    Overwrite:
      name: overwrite
      in: query
      schema: {type: boolean, default: false}
      description: Ignores the versions in the body. Without list_version, the write can undo a later one.
    ListVersion:
      name: list_version
      in: query
      schema: {type: string}
      description: From the list of campaigns or a dry run. The request may change any campaign that was not written since.
  responses:
    Pricer:
      description: The cluster's pricer
      content:
        application/json:
          schema:
            type: object
            required: [name, version]
            properties:
              name: {type: [string, "null"], description: Null for the built-in prices}
              version: {type: integer}
    Upgrade:
      description: The cluster versions
      content:
        application/json:
          schema:
            type: object
            required: [active_version, newest_version, nodes]
            properties:
              active_version: {type: integer}
              newest_version: {type: integer, description: The newest that any of the nodes supports}
              nodes:
                type: array
                description: The replicas, the gateways, and the bidders that have or witness a stream
                items:
                  type: object
                  required: [name, role, newest_version]
                  properties:
                    name: {type: string}
                    role: {enum: [wallet, gateway, bidder]}
                    newest_version: {type: integer}
    Time:
      description: Ledger time. Only the GET call lists the clocks.
      content:
        application/json:
          schema:
            type: object
            required: [ledger_time, correction_count]
            properties:
              ledger_time: {type: string, format: date-time}
              correction_count: {type: integer, minimum: 0}
              majority_offset_ms: {type: integer, description: How far a majority of clocks that agree is ahead of ledger time. Absent if there is none.}
              clocks:
                type: array
                items:
                  type: object
                  required: [address, offset_ms]
                  properties:
                    address: {$ref: "#/components/schemas/RaftAddress"}
                    offset_ms: {type: integer, description: How far the replica's wall clock is ahead of ledger time}
    Campaign:
      description: The campaign
      headers:
        ETag:
          description: The version of the campaign's latest audit entry, followed in a restored cluster by ten digits that identify the restore, and by a dot and a number after a write that changed nothing
          schema: {type: string, pattern: '^"[0-9]+(\.[0-9]+)?"$'}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Campaign"}
    Cluster:
      description: The current nodes and leases
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Cluster"}
    Replicas:
      description: The members of the group, and other replicas that answer
      content:
        application/json:
          schema:
            type: object
            required: [replicas]
            properties:
              version: {type: string, description: Changes at each election and each attempted change of the members. Absent without a leader.}
              replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    RefusedBid:
      description: The request is malformed (400), unauthenticated (401), too large (413) or not JSON (415)
      headers:
        X-Error:
          schema: {type: string, minLength: 1}
    Problem:
      description: >-
        400 invalid input; 401 no valid token; 403 read-only token; 404 not found; 409 budget below spend, or another
        conflict with the state; 412 failed precondition; 428 missing precondition; 413 body too large; 415 wrong media type; 503 no quorum, stale report,
        or change still pending.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Id: {type: string, minLength: 1, maxLength: 128}
    Micros: {type: integer, format: int64, minimum: 0}
    Price: {type: integer, format: int64, minimum: 1, maximum: 1000000000000, description: Micros per impression}
    Time: {type: string, format: date-time}
    Values: {type: array, maxItems: 10000, items: {type: string, minLength: 1, maxLength: 256}}
    Url: {type: string, maxLength: 2048, description: "An http or https URL, which may have macros"}
    Codes: {type: array, maxItems: 64, items: {type: integer, minimum: 1}}
    Campaign:
      type: object
      additionalProperties: false
      required: [id, advertiser_id, budget_micros, bid_price_micros, creatives]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        name: {type: string, minLength: 1, maxLength: 256, description: A label for people}
        advertiser_id: {$ref: "#/components/schemas/Id"}
        status: {enum: [active, paused], default: active}
        budget_micros: {type: integer, format: int64, minimum: 1}
        bid_price_micros: {$ref: "#/components/schemas/Price"}
        max_bid_price_micros:
          $ref: "#/components/schemas/Price"
          description: Defaults to bid_price_micros. Responses omit it until it is set above the price, so it follows the price.
        seat: {$ref: "#/components/schemas/Id", description: The buyer seat}
        version: {type: string, description: "Only in exports. Sent back, it protects the changes made since the export."}
        delivery: {type: object, writeOnly: true, description: "Ignored, so that the lines of 'campaign list --json' can be sent back"}
        start_time: {$ref: "#/components/schemas/Time"}
        end_time: {$ref: "#/components/schemas/Time"}
        pacing:
          enum: [asap, even]
          default: asap
          description: even needs end_time or daily_budget_micros. Responses omit the default.
        daily_budget_micros: {type: integer, format: int64, minimum: 1, description: A hard limit on the bids of one day in time_zone}
        time_zone:
          type: string
          default: UTC
          description: An IANA name such as America/New_York, or a fixed offset such as UTC+05:30. Responses omit the default.
        targeting:
          type: object
          additionalProperties: false
          description: An empty or absent list matches every request
          properties:
            deal_ids: {$ref: "#/components/schemas/Values"}
            countries: {$ref: "#/components/schemas/Values"}
            domains: {$ref: "#/components/schemas/Values"}
            device_types:
              type: array
              maxItems: 10000
              items: {type: [integer, string], minimum: 1}
              description: OpenRTB device types. A request may also use names, such as phone.
            segments: {$ref: "#/components/schemas/Values"}
            excluded_domains: {$ref: "#/components/schemas/Values", description: A domain covers its subdomains}
            excluded_countries: {$ref: "#/components/schemas/Values"}
            excluded_segments: {$ref: "#/components/schemas/Values"}
            excluded_list_ids: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Id"}}
        creatives: {type: array, minItems: 1, maxItems: 64, items: {$ref: "#/components/schemas/Creative"}}
    ListType: {enum: [domains, countries, segments]}
    List:
      type: object
      required: [type, values]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        type: {$ref: "#/components/schemas/ListType"}
        values: {type: array, maxItems: 100000, items: {type: string, minLength: 1, maxLength: 256}}
    ListSummary:
      type: object
      required: [id, type, value_count]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        type: {$ref: "#/components/schemas/ListType"}
        value_count: {type: integer}
        campaign_count: {type: integer, description: The campaigns that exclude it. Only in the list of lists.}
    CampaignSummary:
      type: object
      description: The fields of Campaign except targeting and creatives
      required: [id, advertiser_id, status, budget_micros, bid_price_micros]
      not: {required: [creatives]}
    Creative:
      type: object
      additionalProperties: false
      description: A banner needs width and height. A video needs duration_seconds and mime_type. Both need markup. A native creative needs native instead.
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Id", description: "The crid of its bids, which exchanges need to be unique across campaigns"}
        format: {enum: [banner, video, native], default: banner}
        native:
          type: object
          required: [link_url]
          properties:
            title: {type: string, maxLength: 1024}
            link_url: {$ref: "#/components/schemas/Url"}
            images:
              type: array
              maxItems: 16
              items:
                type: object
                required: [url, width, height]
                properties:
                  type: {type: integer, minimum: 1, default: 3, description: "1 is an icon, and 3 a main image"}
                  url: {$ref: "#/components/schemas/Url"}
                  width: {type: integer, minimum: 1}
                  height: {type: integer, minimum: 1}
                  mime_type: {type: string}
            data:
              type: array
              maxItems: 16
              items:
                type: object
                required: [type, value]
                properties:
                  type: {type: integer, minimum: 1, description: "An OpenRTB Native data type, such as 1 for the sponsor and 2 for a description"}
                  value: {type: string, maxLength: 1024}
        width: {type: integer}
        height: {type: integer}
        duration_seconds: {type: integer}
        mime_type: {type: string}
        markup: {type: string, minLength: 1}
        advertiser_domain: {type: string}
        categories: {type: array, maxItems: 64, items: {type: string}}
        category_taxonomy: {type: integer, minimum: 1, default: 1, description: "AdCOM Category Taxonomies; 1 is IAB 1.0"}
        attributes: {$ref: "#/components/schemas/Codes", description: AdCOM Creative Attributes}
        win_notice_url: {$ref: "#/components/schemas/Url", description: The nurl of its bids}
        billing_notice_url: {$ref: "#/components/schemas/Url", description: The burl of its bids}
        loss_notice_url: {$ref: "#/components/schemas/Url", description: The lurl of its bids}
        language: {type: string, description: An ISO 639-1 code or a BCP 47 tag}
        app_bundle: {type: string, description: The store id of the advertised app}
        mime_types: {type: array, maxItems: 64, items: {type: string}, description: The types of content that the markup loads}
        api_frameworks: {$ref: "#/components/schemas/Codes", description: The AdCOM API Frameworks that the markup requires}
    SpendReport:
      type: object
      description: spent + leased + in_doubt + available = budget, presumed is a part of spent, and available includes unreleased money
      required:
        [campaign_id, budget_micros, spent_micros, leased_micros, in_doubt_micros, available_micros, presumed_micros,
         today_spent_micros, as_of, stale]
      properties:
        campaign_id: {type: string}
        budget_micros: {$ref: "#/components/schemas/Micros"}
        spent_micros: {$ref: "#/components/schemas/Micros"}
        leased_micros: {$ref: "#/components/schemas/Micros"}
        in_doubt_micros: {$ref: "#/components/schemas/Micros"}
        available_micros: {$ref: "#/components/schemas/Micros"}
        presumed_micros: {$ref: "#/components/schemas/Micros"}
        today_spent_micros: {$ref: "#/components/schemas/Micros", description: The spend that counts against the current day in time_zone}
        expected_spent_micros:
          $ref: "#/components/schemas/Micros"
          description: Only with even pacing. What spent_micros would be with enough demand since the schedule's last change.
        as_of: {$ref: "#/components/schemas/Time"}
        stale: {type: boolean}
    Changes:
      type: array
      items:
        type: object
        required: [field, old, new]
        properties:
          field: {type: string}
          old: {description: The previous value or null}
          new: {description: The new value or null}
    Difference:
      type: object
      required: [campaign_id, action, changes]
      properties:
        campaign_id: {type: string}
        action: {enum: [create, update]}
        changes: {$ref: "#/components/schemas/Changes"}
    AuditEntry:
      type: object
      required: [version, time, token_name, action, changes]
      properties:
        list_id: {type: string, description: Replaces campaign_id in the entry of a shared list}
        version: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        token_name: {type: string}
        campaign_id: {type: string}
        action: {enum: [create, update]}
        changes: {$ref: "#/components/schemas/Changes"}
    Explanation:
      type: object
      required: [campaign_id, reasons, budget_micros, spent_micros, in_doubt_micros, stale, sample]
      properties:
        campaign_id: {type: string}
        reasons:
          type: array
          items:
            type: object
            required: [code, message]
            properties:
              code:
                enum: [paused, not_started, ended, paced, daily_budget_reached, exhausted, in_doubt, no_traffic,
                       no_matching_requests, below_floor, outbid]
              message: {type: string}
        budget_micros: {$ref: "#/components/schemas/Micros"}
        spent_micros: {$ref: "#/components/schemas/Micros"}
        in_doubt_micros: {$ref: "#/components/schemas/Micros"}
        stale: {type: boolean}
        sample:
          type: object
          description: A replay of recent requests, in which matching = below_floor + outbid + winning
          required: [requests, impressions, matching, below_floor, outbid, winning, exclusions]
          properties:
            requests: {type: integer}
            impressions: {type: integer}
            matching: {type: integer}
            below_floor: {type: integer}
            outbid: {type: integer}
            winning: {type: integer, description: Ties included}
            lowest_price_micros: {type: [integer, "null"], description: The campaign's lowest price}
            lowest_floor_micros: {type: [integer, "null"], description: The lowest floor above its maximum price}
            lowest_winning_price_micros: {type: [integer, "null"], description: The lowest price that outbid it}
            exclusions:
              type: array
              description: The impressions that do not match, by the rule that excluded the campaign, most frequent first
              items:
                type: object
                required: [rule, description, impressions]
                properties:
                  rule: {type: string, description: A rule of restrictions.md}
                  description: {type: string}
                  impressions: {type: integer}
                  list_id: {type: string, description: The first list of excluded_list_ids that excluded the campaign}
    Floor:
      type: object
      required: [host_count, zone_count]
      properties:
        host_count: {type: integer, minimum: 1, maximum: 2}
        zone_count: {type: integer, minimum: 1, maximum: 2}
    Cluster:
      type: object
      required: [leader, lease_ttl_ms, campaign_count, catalog_version, nodes, leases, floor, topology_version, hosts]
      properties:
        charged_micros: {$ref: "#/components/schemas/Micros", description: "Only after a write-off, what it added to the spend of all campaigns"}
        floor:
          type: object
          description: How many hosts and zones must have a bid before it is sent, and its receipt before its bidder drops it
          required: [bids, receipts]
          properties:
            bids: {$ref: "#/components/schemas/Floor"}
            receipts: {$ref: "#/components/schemas/Floor"}
        topology_version: {type: integer, description: Identifies the latest registration of a node}
        hosts:
          type: array
          description: The registered hosts, from which the floor follows
          items:
            type: object
            required: [host_id, zone, nodes, absent_nodes]
            properties:
              host_id: {type: string}
              zone: {type: string}
              nodes: {type: array, items: {type: string}}
              absent_nodes: {type: array, items: {type: string}, description: The gateways and bidders among them that are in no open lease}
        leader: {type: [string, "null"]}
        lease_ttl_ms: {type: integer}
        restore_pending: {type: boolean, description: The ledger is restored from a backup and cannot bid yet}
        restore_version: {type: string, description: "Identifies the latest restore, or is 0"}
        campaign_count: {type: integer}
        catalog_version: {type: integer}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, host_id, zone, http_url]
            properties:
              name: {type: string}
              version: {type: string, description: Changes at each start of the node}
              role: {enum: [wallet, gateway, bidder]}
              host_id: {type: string}
              zone: {type: string}
              http_url: {type: string}
        leases:
          type: array
          items:
            type: object
            required: [id, gateway, state, receipt_durability, held_micros, catalog_version, as_of, bidders, embedded_bidder]
            properties:
              id: {type: integer}
              gateway: {type: string}
              state: {enum: [open, fenced, in_doubt]}
              receipt_durability: {enum: [local, quorum]}
              held_micros: {$ref: "#/components/schemas/Micros"}
              write_off_micros:
                $ref: "#/components/schemas/Micros"
                description: What a write-off would charge now. Absent while the lease is open
              catalog_version: {type: integer}
              as_of: {$ref: "#/components/schemas/Time"}
              bidders: {type: array, items: {type: string}, description: The standalone bidders}
              embedded_bidder:
                type: object
                required: [state, required_witnesses, witnesses]
                properties:
                  state:
                    enum: [enabled, lacks_witnesses, "off"]
                    description: >-
                      Unless it is `enabled`, standalone bidders run all auctions of the cell. `lacks_witnesses`: the
                      cell has bidders on fewer than `required_witnesses` usable hosts. `off`: the gateway has
                      `--embedded-bidder=false`, or the cluster has a pricer.
                  required_witnesses: {type: integer, description: "Each needs its own host, other than the gateway's"}
                  witnesses: {type: array, items: {type: string}}
    RaftAddress: {type: string, description: "HOST:PORT of a replica's Raft port"}
    Replica:
      type: object
      required: [address, name, cluster_id, state, term, last_log_index, awaited_peers]
      properties:
        address: {$ref: "#/components/schemas/RaftAddress"}
        name: {type: string}
        cluster_id: {type: string, description: Empty if the replica has none or is unreachable}
        state: {enum: [leader, follower, waiting, unreachable, not-a-member, other-cluster, cluster-conflict, no-cluster-id]}
        term: {type: integer}
        last_log_index: {type: integer}
        awaited_peers: {type: array, items: {$ref: "#/components/schemas/RaftAddress"}}
    Scope: {enum: [bid, read-only, admin]}
    NewToken:
      type: object
      required: [name, scope, secret]
      properties: {name: {type: string}, scope: {$ref: "#/components/schemas/Scope"}, secret: {type: string}}
    TokenList:
      type: object
      required: [tokens, revocation_counts, node_errors]
      properties:
        tokens:
          type: array
          items:
            type: object
            required: [name, scope, secret_sha256, missing_on]
            properties:
              secret_sha256: {type: string, description: The SHA-256 of the secret in hexadecimal}
              name: {type: string}
              scope: {$ref: "#/components/schemas/Scope"}
              missing_on: {type: array, items: {type: string}, description: The answering nodes that lack the token}
        revocation_counts: {type: object, additionalProperties: {type: integer}, description: The number of revocations by name}
        node_errors: {type: array, items: {type: string}, description: The nodes whose tokens are unknown}
    BidResponse:
      type: object
      required: [id, seatbid]
      properties:
        id: {type: string}
        cur: {const: USD}
        seatbid:
          type: array
          items:
            type: object
            required: [bid]
            properties:
              seat: {type: string}
              bid: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Bid"}}
    Bid:
      type: object
      required: [id, impid, price, cid, crid, adm, adomain]
      properties:
        id: {type: string, description: Unique across nodes and restarts}
        impid: {type: string}
        price: {type: number, description: "CPM in USD, with at most three decimals"}
        cid: {type: string}
        crid: {type: string}
        adm: {type: string}
        adomain: {type: array, items: {type: string}, description: Empty if the creative has no advertiser domain}
        dealid: {type: string}
        cat: {type: array, items: {type: string}}
        cattax: {type: integer, description: Absent for taxonomy 1}
        attr: {type: array, items: {type: integer}}
        apis: {type: array, items: {type: integer}}
        api: {type: integer, description: "For OpenRTB 2.5, if apis has one element"}
        language: {type: string}
        langb: {type: string}
        bundle: {type: string}
        protocol: {type: integer}
        mtype: {type: integer}
        w: {type: integer}
        h: {type: integer}
        dur: {type: integer}
    Receipt:
      type: object
      required: [bid_id, campaign_id, request_id, imp_id, price_micros, time, status, advertiser_id, invoice_date]
      properties:
        bid_id: {type: string}
        campaign_id: {type: string}
        request_id: {type: string}
        imp_id: {type: string}
        price_micros: {type: integer}
        time: {type: string, format: date-time}
        status: {enum: [confirmed, presumed, adjustment], description: An adjustment changes presumed spend and is no bid}
        advertiser_id: {type: string, description: The campaign's advertiser at the receipt's time}
        invoice_date: {type: string, format: date, description: "The date of its daily row: that of time, or the first open day if it arrived after that was closed"}
        adjustment_id: {type: string, description: Identifies an adjustment. Absent in other rows}
    DailyRow:
      type: object
      required: [date, advertiser_id, campaign_id, bid_count, confirmed_micros, presumed_micros, final]
      properties:
        date: {type: string, format: date}
        advertiser_id: {type: string, description: The campaign's advertiser at the time of the spend}
        campaign_id: {type: string}
        bid_count: {type: integer, description: The confirmed bids}
        confirmed_micros: {type: integer}
        presumed_micros: {type: integer, description: "Presumed receipts plus adjustments, so it can be negative"}
        final: {type: boolean, description: "The rows of the day never change, and a restore recovers them"}
    Reconciliation:
      type: object
      required: [reconciled, spent_micros, receipt_micros, pruned_micros, mismatches, missing_extents]
      properties:
        reconciled: {type: boolean}
        campaign_count: {type: integer}
        receipt_count: {type: integer}
        spent_micros: {type: integer}
        receipt_micros: {type: integer}
        pruned_micros: {type: integer}
        mismatches:
          type: array
          items:
            type: object
            properties:
              campaign_id: {type: string}
              ledger_confirmed_micros: {type: integer}
              receipt_confirmed_micros: {type: integer}
              ledger_presumed_micros: {type: integer}
              receipt_presumed_micros: {type: integer}
        missing_extents: {$ref: "#/components/schemas/Extents", description: On no reachable node}
        write_offs:
          type: array
          description: The part of each write-off that no receipt accounts for
          items:
            type: object
            properties: {lease_id: {type: integer}, unattributed_micros: {type: integer}}
    Extents:
      type: array
      description: Parts of receipt logs
      items:
        type: object
        properties: {lease_id: {type: integer}, first_position: {type: integer}, last_position: {type: integer}}
    PruneResult:
      type: object
      required: [before, dry_run, pruned_count]
      properties:
        before: {type: string, format: date-time}
        dry_run: {type: boolean}
        pruned_count: {type: integer}
        uninvoiced_micros: {type: integer, description: The confirmed spend that daily rows omit until its receipts return}
        skipped_lease_ids: {type: array, items: {type: integer}, description: The incomplete logs that are kept in whole or in part}
        scope:
          type: object
          description: Selects the rows that the prune deletes from exports that also have others
          properties:
            before_millis: {type: integer}
            previous_before_millis: {type: integer, description: "The latest cutoff of an earlier prune, or 0"}
            streams:
              type: array
              description: The confirmed bids before the cutoff, whose ids are bid-STREAM-SEQUENCE
              items:
                type: object
                properties:
                  stream_id: {type: integer}
                  from_sequence: {type: integer}
                  to_sequence: {type: integer, description: Excluded}
                  expired_sequence: {type: integer, description: The bids below it that precede previous_before_millis are excluded}
            unconfirmed_hashes: {type: array, items: {type: string}, description: The hash of each presumed row and adjustment}
            counts_by_date: {type: object, additionalProperties: {type: integer}, description: The rows by the UTC date of their time}
    RestoreResult:
      type: object
      required: [confirmed_micros, presumed_micros, restored_campaign_count, lost_campaign_ids, dry_run, problems]
      properties:
        confirmed_micros: {type: integer}
        presumed_micros: {type: integer}
        restored_campaign_count: {type: integer, description: The campaigns that were created or edited after the backup}
        lost_campaign_ids: {type: array, items: {type: string}, description: Stand for campaigns that no gateway has recorded}
        dry_run: {type: boolean}
        problems: {type: array, items: {type: string}, description: What allow_incomplete accepted}
    ProgressLine:
      type: object
      description: Each line has one property. The last line has result or problem.
      properties:
        records_read: {type: integer}
        result: {type: object}
        problem: {type: object, properties: {status: {type: integer}, detail: {type: string}}}
    Problem:
      type: object
      description: RFC 9457
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        missing_extents: {$ref: "#/components/schemas/Extents", description: On no reachable node}
        campaign_ids: {type: array, items: {type: string}, description: The changes that are pending or refused}
        in_progress: {type: boolean, description: "A change of the replicas continues, and the same request with the new version waits for it"}
        errors:
          type: array
          items:
            type: object
            required: [field, message]
            properties:
              line: {type: integer, description: "In an import, the NDJSON line or the CSV row"}
              field: {type: string, description: The JSON path or the CSV column}
              message: {type: string}

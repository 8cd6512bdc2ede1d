openapi: 3.1.0
info:
  title: epochsync
  version: 0.5.0
  description: >-
    Sync for offline devices whose access changes. docs/reference/api.md explains the behavior. Each `security`
    entry of an operation is an alternative. `device` stands for a token with a `device` claim, and the
    scope `admin` includes every `admin:` scope. A member of a request that is null counts as absent.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:7400", description: Node 0 of `epochsync dev`}

paths:
  /v1/teams:
    get:
      operationId: listOwnTeams
      summary: List the user's teams and their replicas, leader first
      security: [{token: ["device"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/TeamRoutes"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/policy:
    get:
      operationId: getWritePolicy
      summary: Read the write rules that this node applies
      security: [{token: ["device"]}, {token: ["admin:read"]}, {token: ["admin:cluster"]}, {token: ["review:TEAM"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/WritePolicy"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/push:
    post:
      operationId: pushMutations
      parameters:
        - $ref: "#/components/parameters/queuedSeconds"
      summary: Apply mutations, each atomically and at most once
      security: [{token: ["device"]}, {token: ["admin:write"]}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Push"}}
          application/vnd.epochsync.push: {}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PushResults"}}
            application/vnd.epochsync.push: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/writes/status:
    post:
      operationId: readWriteStatuses
      summary: Read the outcomes of writes, and whether their data was purged
      security: [{token: ["device"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WriteQueries"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/WriteStatuses"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/patients/{patient}/held:
    parameters:
      - $ref: "#/components/parameters/patient"
    get:
      operationId: listAwaitingWrites
      summary: List a patient's held writes without their values
      security: [{token: ["device"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/AwaitingWrites"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/patients/{patient}/held/withdraw:
    parameters:
      - $ref: "#/components/parameters/patient"
    post:
      operationId: withdrawWrites
      summary: Discard the user's own held writes, all or none
      security: [{token: ["device"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JointDiscard"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PushResults"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/teams/{team}/pull:
    parameters:
      - $ref: "#/components/parameters/team"
    post:
      operationId: pullPages
      parameters:
        - $ref: "#/components/parameters/queuedSeconds"
      summary: Read what follows a cursor
      description: Without a valid token, a valid cursor still gets its removals.
      security: [{token: ["device"]}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Pull"}}}
      responses:
        "200":
          description: Success
          headers:
            Epochsync-Backlog:
              description: The team's patients, and an upper bound of the changes that follow the cursor
              schema: {type: string, examples: ["patients=1500, changes=117428"]}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Page"}}
            application/vnd.epochsync.pages.v2: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams:
    get:
      operationId: listTeams
      summary: List teams in ID order
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/TeamList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}:
    parameters:
      - $ref: "#/components/parameters/team"
    put:
      operationId: createTeam
      summary: Create a team
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}/late-notes:
    parameters:
      - $ref: "#/components/parameters/team"
    get:
      operationId: readLateNotes
      summary: Read whether a team accepts late notes
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {type: object, required: [isEnabled], properties: {isEnabled: {type: boolean}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: enableLateNotes
      summary: Accept late notes without review
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: disableLateNotes
      summary: Hold late notes for review
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}/members:
    parameters:
      - $ref: "#/components/parameters/team"
    get:
      operationId: listMembers
      summary: List a team's members in ID order
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MemberList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}/members/{user}:
    parameters:
      - $ref: "#/components/parameters/team"
      - $ref: "#/components/parameters/user"
    put:
      operationId: grantMembership
      summary: Add a user to a team
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MembershipResult"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: revokeMembership
      summary: Remove a user from a team, and wait for the fence
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MembershipResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}/patients:
    parameters:
      - $ref: "#/components/parameters/team"
    get:
      operationId: listPatients
      summary: List a team's patients in ID order
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PatientList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/teams/{team}/devices:
    parameters:
      - $ref: "#/components/parameters/team"
    get:
      operationId: listDevices
      summary: List the stores that sync a team
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/users/{user}/devices/{device}:
    parameters:
      - $ref: "#/components/parameters/user"
      - $ref: "#/components/parameters/device"
    delete:
      operationId: revokeDevice
      summary: Revoke a device, and wait for the fence
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceRevocation"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/users/{user}:
    parameters:
      - $ref: "#/components/parameters/user"
    get:
      operationId: getUser
      summary: Read a user's teams and devices
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/User"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/users/{user}/suspension:
    parameters:
      - $ref: "#/components/parameters/user"
    put:
      operationId: suspendUser
      summary: Suspend a user, and wait for the fence
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/SuspensionResult"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: resumeUser
      summary: End a suspension
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/SuspensionResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/devices/{device}:
    parameters:
      - $ref: "#/components/parameters/device"
    get:
      operationId: getDevice
      summary: Read a device's users and teams
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceReport"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: revokeSharedDevice
      summary: Revoke a device for all users, and wait for the fence
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceRevocation"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients:
    get:
      operationId: listAllPatients
      summary: List all patients in ID order
      security: [{token: ["admin:access"]}, {token: ["admin:read"]}]
      parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/allowPartial"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/DirectoryList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reference:
    get:
      operationId: listReferenceData
      summary: List the collections in the node's cache
      security: [{token: ["device"]}, {token: ["admin:access"]}, {token: ["admin:read"]}, {token: ["admin:write"]}, {token: ["admin:purge"]}, {token: ["admin:legal-hold"]}, {token: ["admin:export"]}, {token: ["admin:cluster"]}, {token: ["review:TEAM"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ReferenceList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reference/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      operationId: getReferenceData
      summary: Read the highest version of a collection, with Content-Encoding gzip
      security: [{token: ["device"]}, {token: ["admin:access"]}, {token: ["admin:read"]}, {token: ["admin:write"]}, {token: ["admin:purge"]}, {token: ["admin:legal-hold"]}, {token: ["admin:export"]}, {token: ["admin:cluster"]}, {token: ["review:TEAM"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ReferenceDocument"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/reference:
    get:
      operationId: listStoredReferenceData
      summary: List the collections in the file store
      security: [{token: ["admin:read"]}, {token: ["admin:write"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ReferenceList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/reference/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: publishReferenceData
      summary: Publish a version of a collection
      security: [{token: ["admin:write"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReferenceDocument"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ReferenceSummary"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/patients/{patient}/attachments/{record}:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/record"
    get:
      operationId: listUploadedChunks
      summary: List the stored chunks of an attachment, to resume its upload
      security: [{token: ["device"]}, {token: ["admin:write"]}]
      parameters: [{$ref: "#/components/parameters/writeKey"}, {$ref: "#/components/parameters/keyHash"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ChunkList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/patients/{patient}/attachments/{record}/chunks/{index}:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/record"
      - $ref: "#/components/parameters/index"
    put:
      operationId: uploadChunk
      summary: Store a chunk of an attachment
      security: [{token: ["device"]}, {token: ["admin:write"]}]
      parameters: [{$ref: "#/components/parameters/writeKey"}, {$ref: "#/components/parameters/keyHash"}]
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/StoredChunk"}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: downloadChunk
      summary: Read a chunk of an attachment
      security: [{token: ["device"]}]
      parameters: [{$ref: "#/components/parameters/keyHash"}]
      responses:
        "200":
          description: Success
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/attachments/{record}:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/record"
    get:
      operationId: listChunks
      summary: List the stored chunks of a record's or a held write's attachment
      security: [{token: ["admin:read"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/writeKey"}, {$ref: "#/components/parameters/keyHash"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ChunkList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/attachments/{record}/chunks/{index}:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/record"
      - $ref: "#/components/parameters/index"
    get:
      operationId: reviewChunk
      summary: Read a chunk of a record's or a held write's attachment
      security: [{token: ["admin:read"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/writeKey"}, {$ref: "#/components/parameters/keyHash"}]
      responses:
        "200":
          description: Success
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/attachment-deletion:
    put:
      operationId: enableAttachmentDeletion
      summary: Let the purges of a restored cluster delete attachments
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/AttachmentDeletion"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/legal-hold:
    parameters:
      - $ref: "#/components/parameters/patient"
    get:
      operationId: getLegalHold
      summary: Read a patient's legal hold
      security: [{token: ["admin:legal-hold"]}, {token: ["admin:purge"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/LegalHoldStatus"}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: placeLegalHold
      summary: Block every purge of a patient
      security: [{token: ["admin:legal-hold"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LegalHoldRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: releaseLegalHold
      summary: Permit purges of a patient again
      security: [{token: ["admin:legal-hold"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LegalHoldRelease"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}:
    parameters:
      - $ref: "#/components/parameters/patient"
    get:
      operationId: getPatient
      summary: Read a patient with its records
      security: [{token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Patient"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/teams:
    parameters:
      - $ref: "#/components/parameters/patient"
    put:
      operationId: assignPatient
      summary: Create or reassign a patient, and wait for the fence
      security: [{token: ["admin:access"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Assignment"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/AssignmentResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/pending-devices:
    parameters:
      - $ref: "#/components/parameters/patient"
    get:
      operationId: listPendingDevices
      summary: List the devices that lost a patient and may still hold it
      security: [{token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PendingDevices"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/{key}:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/key"
    get:
      operationId: getHeldWrite
      summary: Read a held or discarded mutation, and the review of its group
      security: [{token: ["admin:read"]}, {token: ["review:TEAM"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/HeldWrite"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/{key}/release:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/key"
    post:
      operationId: releaseHeldWrite
      summary: Apply a held mutation
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MutationResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/release:
    parameters:
      - $ref: "#/components/parameters/patient"
    post:
      operationId: releaseHeldWrites
      summary: Apply whole groups of held mutations, all or none
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JointRelease"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PushResults"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/{key}/copy:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/key"
    post:
      operationId: copyHeldWrite
      summary: Apply a held mutation that cannot be released as a new mutation, and discard it
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MutationResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/{key}/discard:
    parameters:
      - $ref: "#/components/parameters/patient"
      - $ref: "#/components/parameters/key"
    post:
      operationId: discardHeldWrite
      summary: Discard a held mutation
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/MutationResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/copy:
    parameters:
      - $ref: "#/components/parameters/patient"
    post:
      operationId: copyHeldWrites
      summary: Apply whole groups, and copy the mutations that cannot be released
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JointRelease"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PushResults"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/patients/{patient}/held/discard:
    parameters:
      - $ref: "#/components/parameters/patient"
    post:
      operationId: discardHeldWrites
      summary: Discard held mutations, all or none
      security: [{token: ["admin:write"]}, {token: ["review:TEAM"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JointDiscard"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PushResults"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/held:
    get:
      operationId: listHeldWrites
      summary: List held or discarded mutations without their operations
      security: [{token: ["admin:read"]}, {token: ["review:TEAM"]}]
      parameters:
        - $ref: "#/components/parameters/teamFilter"
        - $ref: "#/components/parameters/patientFilter"
        - $ref: "#/components/parameters/heldSearch"
        - $ref: "#/components/parameters/heldStatus"
        - $ref: "#/components/parameters/heldReason"
        - $ref: "#/components/parameters/userFilter"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/allowPartial"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/HeldWriteList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/held/teams:
    get:
      operationId: countHeldWrites
      summary: Count the held writes of each team
      security: [{token: ["admin:read"]}, {token: ["review:TEAM"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/TeamQueues"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/session:
    get:
      operationId: readSession
      summary: Read what the token permits, and the URLs of the nodes
      security:
        - {token: ["admin:access"]}
        - {token: ["admin:read"]}
        - {token: ["admin:write"]}
        - {token: ["admin:purge"]}
        - {token: ["admin:legal-hold"]}
        - {token: ["admin:export"]}
        - {token: ["admin:cluster"]}
        - {token: ["review:TEAM"]}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Session"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/import:
    post:
      operationId: importPatients
      summary: Create patients with their records, one per line
      security: [{token: ["admin:write"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/ImportLine"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ImportResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/import/dry-run:
    post:
      operationId: previewImport
      summary: Check an import without changing anything
      security: [{token: ["admin:write"]}]
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/ImportLine"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ImportResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/batch:
    post:
      operationId: runBatch
      summary: Run team, member, device, assignment and purge calls, each authorized by itself
      security: [{token: ["admin:access"]}, {token: ["admin:purge"]}, {token: ["admin:write"]}, {token: ["review:TEAM"]}, {token: ["admin:legal-hold"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/BatchResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/purges:
    get:
      operationId: listPurges
      summary: List purges, newest first
      security: [{token: ["admin:purge"]}, {token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/allowPartial"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PurgeList"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: purgeData
      summary: Purge a patient or some records, and wait for the fence
      security: [{token: ["admin:purge"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PurgeRequest"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PurgeResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/purges/dry-run:
    post:
      operationId: previewPurge
      summary: Check a purge without changing anything
      security: [{token: ["admin:purge"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PurgeRequest"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/PurgePreview"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/purges/{purge}:
    parameters:
      - $ref: "#/components/parameters/purge"
    get:
      operationId: getPurge
      summary: Read the progress of a purge
      security: [{token: ["admin:purge"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Purge"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/erasure-sweeps:
    post:
      operationId: startErasureSweep
      summary: Start to erase fenced purges from every disk
      security: [{token: ["admin:purge"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/SweepResult"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/audit:
    get:
      operationId: listAuditEvents
      summary: List access changes, purges and decisions on held writes, oldest first
      security: [{token: ["admin:read"]}]
      parameters:
        - $ref: "#/components/parameters/patientFilter"
        - $ref: "#/components/parameters/userFilter"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/allowPartial"
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/AuditEventList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/explain-cursor:
    post:
      operationId: explainCursor
      summary: Say what a cursor holds and what its next pull would get
      security: [{token: ["admin:read"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CursorQuery"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/CursorExplanation"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/truncate:
    post:
      operationId: truncateFeeds
      summary: Drop the changes committed before a time from every feed
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Truncation"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/export:
    post:
      operationId: startExport
      summary: Start recording events, and return the start of a snapshot for each stream
      security: [{token: ["admin:export"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ExportStart"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: stopExport
      summary: Stop recording events, which expires every export cursor
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/export/pages:
    post:
      operationId: readExportPage
      summary: Read the events after an export cursor
      security: [{token: ["admin:export"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExportRequest"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ExportPage"}}
            application/vnd.epochsync.export.v2: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/export/patients/{patient}:
    parameters:
      - $ref: "#/components/parameters/patient"
    get:
      operationId: exportPatient
      summary: Read the state of a patient that moved during a snapshot
      security: [{token: ["admin:export"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/ExportPage"}}
            application/vnd.epochsync.export.v2: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/export/backups:
    put:
      operationId: reportBackups
      summary: Replace what the cluster knows of the backups in one target
      security: [{token: ["admin:export"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BackupReport"}}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/manifest:
    get:
      operationId: readManifest
      summary: Read the teams, keys and histories for epochsync backup, in the format of this release
      security: [{token: ["admin:export"]}, {token: ["admin:cluster"]}]
      responses:
        "200":
          description: Success
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/restore-steps:
    post:
      operationId: advanceRestore
      summary: Start, advance or finish epochsync restore, in the format of this release
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Success
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/restore-items:
    post:
      operationId: writeRestoreItems
      summary: Write a part of a backup for epochsync restore, in the format of this release
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster:
    get:
      operationId: getCluster
      summary: Read nodes, placement, leaders and lag
      security: [{token: ["admin:cluster"]}, {token: ["admin:read"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Cluster"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{nodes}/add:
    parameters:
      - $ref: "#/components/parameters/nodes"
    post:
      operationId: addNode
      summary: Make spare, drained or removed nodes take replicas
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{nodes}/drain:
    parameters:
      - $ref: "#/components/parameters/nodes"
    post:
      operationId: drainNode
      summary: Start to move every replica off nodes
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{nodes}/remove:
    parameters:
      - $ref: "#/components/parameters/nodes"
    post:
      operationId: removeNode
      summary: Start to drain nodes and then remove them
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{node}/replace:
    parameters:
      - $ref: "#/components/parameters/node"
    post:
      operationId: replaceNode
      summary: Activate another node and remove this one
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Replacement"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{node}/loss-assessment:
    parameters:
      - $ref: "#/components/parameters/node"
    get:
      operationId: assessLoss
      summary: List what could be lost if a stopped node never returns
      security: [{token: ["admin:cluster"]}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/LossAssessment"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/nodes/{node}/declare-lost:
    parameters:
      - $ref: "#/components/parameters/node"
    post:
      operationId: declareLost
      summary: State permanently that a node never returns
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LossDeclaration"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/cursor-keys:
    post:
      operationId: rotateCursorKey
      summary: Sign cursors with a new key, keeping earlier cursors valid
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/CursorKey"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/restores:
    post:
      operationId: declareRestore
      summary: Declare a restore from copies of disks, which starts a new history and closes the cluster to tablets
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [name], properties: {name: {type: string}, isMemoryResumed: {type: boolean, default: false}}, examples: [{name: restore-1}]}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/open:
    post:
      operationId: openCluster
      summary: Serve tablets again after a restore
      security: [{token: ["admin:cluster"]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/requestExpires"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/cluster/feature-level:
    post:
      operationId: commitFeatureLevel
      summary: Raise the feature level permanently, if every node is up and supports it
      security: [{token: ["admin:cluster"]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FeatureLevel"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /health/live:
    get:
      operationId: checkLiveness
      summary: Response while the process serves HTTP
      security: []
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Health"}}
        default: {$ref: "#/components/responses/Problem"}
  /health/ready:
    get:
      operationId: checkReadiness
      summary: Response 503, with the reason, unless the node should receive requests
      security: []
      responses:
        "200":
          description: Success
          content:
            application/json: {schema: {$ref: "#/components/schemas/Health"}}
        default: {$ref: "#/components/responses/Problem"}
  /health/peer:
    get:
      operationId: watchPeer
      summary: Wait up to about 15 s for another node to become unreachable
      security: []
      parameters:
        - {name: url, in: query, required: true, description: The node's base URL, schema: {type: string}}
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [live, unreachable]}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the metrics in the Prometheus text format
      security: []
      responses:
        "200":
          description: Success
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: getApiDescription
      summary: Read this document
      security: []
      responses:
        "200":
          description: Success
          content:
            application/yaml: {}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}

  parameters:
    team: {name: team, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    user: {name: user, in: path, required: true, schema: {$ref: "#/components/schemas/IdentityId"}}
    device: {name: device, in: path, required: true, schema: {$ref: "#/components/schemas/IdentityId"}}
    patient: {name: patient, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    purge: {name: purge, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    record: {name: record, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    index: {name: index, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 255}}
    writeKey: {name: key, in: query, description: The write that has the descriptor if it is held or discarded., schema: {$ref: "#/components/schemas/Id"}}
    keyHash: {name: keyHash, in: query, description: The SHA-256 of the text of `encryptionKey`. Another attachment gets 404., schema: {type: string}}
    queuedSeconds: {name: queuedSeconds, in: query, description: "The time since any node first answered `queued`.", schema: {type: integer, minimum: 0, maximum: 999999999}}
    node: {name: node, in: path, required: true, schema: {type: integer, minimum: 0}}
    nodes: {name: nodes, in: path, required: true, description: Node IDs that are separated by commas. All of them change or none., schema: {type: array, minItems: 1, items: {type: integer, minimum: 0}}}
    idempotencyKey: {name: Idempotency-Key, in: header, description: A repeat with this key gets the original result., schema: {$ref: "#/components/schemas/Id"}}
    requestExpires: {name: Request-Expires, in: header, description: The request does not start after this time., schema: {$ref: "#/components/schemas/Time"}}
    teamFilter: {name: team, in: query, schema: {$ref: "#/components/schemas/Id"}}
    patientFilter: {name: patient, in: query, schema: {$ref: "#/components/schemas/Id"}}
    heldStatus: {name: status, in: query, schema: {enum: [held, discarded], default: held}}
    heldSearch: {name: search, in: query, description: A part of the patient ID in any letter case., schema: {type: string}}
    heldReason: {name: reason, in: query, schema: {type: string}}
    userFilter: {name: user, in: query, schema: {$ref: "#/components/schemas/IdentityId"}}
    since: {name: since, in: query, schema: {$ref: "#/components/schemas/Time"}}
    after: {name: after, in: query, description: The `next` of the previous response., schema: {type: string}}
    allowPartial: {name: allowPartial, in: query, description: Leave out the partitions that do not answer within 3 s., schema: {type: boolean, default: false}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}

  responses:
    Done:
      description: The call is complete.
      content: {application/json: {schema: {$ref: "#/components/schemas/CallResult"}}}
    Problem:
      description: A refusal. After status 503 the outcome is unknown, so repeat the same request.
      headers:
        Retry-After: {description: Seconds to wait after status 503., schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Id: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:@|-]{0,127}$"}
    IdentityId: {type: string, pattern: "^[A-Za-z0-9_-][A-Za-z0-9._:@|+'#=-]{0,127}$"}
    Time: {type: string, format: date-time}
    Fields: {type: object, description: Names of 1 to 128 bytes with any values nested up to 64 deep.}
    Problem:
      type: object
      required: [status, code, detail]
      properties:
        status: {type: integer}
        code: {enum: [invalid_request, unauthenticated, forbidden, not_found, method_not_allowed, unsupported_encoding, patient_purged, legal_hold, queued, attachment_pending, conflict, incomplete_group, export_cursor_expired, history_changed, request_expired, key_reused, too_large, wrong_node, unavailable, overloaded]}
        detail: {type: string}
        serverTime: {$ref: "#/components/schemas/Time"}
        replicas: {type: array, items: {type: string}}
        version: {type: integer, format: int64, description: The patient version at which a release met conflicts.}
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
        missingKeys: {type: array, items: {$ref: "#/components/schemas/Id"}, description: The other held writes of the groups of a release.}
    TeamRoutes:
      type: object
      required: [teams, capabilities]
      properties:
        capabilities: {type: array, items: {type: string}, examples: [[priorityPatients, uploadPatients]]}
        teams: {type: array, items: {$ref: "#/components/schemas/TeamRoute"}}
    TeamRoute:
      type: object
      required: [team, replicas]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        replicas: {type: array, items: {type: string}}
    Push:
      type: object
      required: [mutations]
      properties:
        mutations: {type: array, maxItems: 5000, items: {$ref: "#/components/schemas/Mutation"}}
        histories: {type: array, maxItems: 5000, items: {$ref: "#/components/schemas/History"}}
      examples:
        - mutations:
            - {key: k2, patient: p1, operations: [{op: create, record: chart, set: {pulse: 72}}]}
    Mutation:
      type: object
      required: [key, patient, operations]
      properties:
        key: {$ref: "#/components/schemas/Id"}
        patient: {$ref: "#/components/schemas/Id"}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        baseVersion: {type: integer, format: int64, minimum: 0}
        team: {$ref: "#/components/schemas/Id"}
        onConflict: {enum: [hold, overwrite], default: hold}
        createPatient: {type: boolean}
        needsReview: {type: boolean}
        history: {type: integer, minimum: 0, description: An index into the histories of the push.}
        after: {type: array, items: {$ref: "#/components/schemas/Dependency"}}
        overwriteFields: {type: object, description: The names of the fields that never conflict by record ID.}
        wholeRecords: {type: array, items: {$ref: "#/components/schemas/Id"}}
    History:
      type: object
      required: [team, cursor]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        cursor: {type: string, description: The team's cursor when the form was opened.}
    Dependency:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Id"}
        version: {type: integer, format: int64, minimum: 1}
        fields: {type: object, description: The names of the supplied fields by record ID.}
        deletions: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Operation:
      type: object
      required: [op, record]
      properties:
        op: {enum: [create, update, delete]}
        record: {$ref: "#/components/schemas/Id"}
        set: {$ref: "#/components/schemas/Fields"}
        unset: {type: array, items: {type: string}}
    PushResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/MutationResult"}}
    WriteStatuses:
      type: object
      required: [results, accessiblePatients]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/MutationResult"}}
        accessiblePatients: {type: array, items: {type: string}}
    MutationResult:
      type: object
      required: [key, status]
      properties:
        key: {type: string}
        status: {enum: [applied, held, rejected, retry, unknown], description: Only a status call returns unknown.}
        mayHaveExpired: {type: boolean, description: Only with unknown. True if the server may have applied this device's key and forgotten it. Otherwise absent.}
        version: {type: integer, format: int64}
        duplicate: {type: boolean}
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
        reason: {enum: [access_revoked, device_revoked, record_deleted, record_not_found, key_expired, conflict,
          forbidden, purged, key_reused, invalid, too_large, discarded, unavailable, record_purged,
          created_patient_quota, held_write_quota, depends_on_held, base_lost, unconfirmed_replay, rule_violation, dependency_lost, write_purged]}
        detail: {type: string}
        purgedRecords: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Conflict:
      type: object
      required: [record]
      properties:
        key: {type: string, description: The held write. Only a refused release has it.}
        record: {$ref: "#/components/schemas/Id"}
        field: {type: string, description: Absent if the conflict concerns the whole record.}
        version: {type: integer, format: int64, description: That of the last change. Only a review has it.}
        user: {$ref: "#/components/schemas/IdentityId"}
        changedAt: {$ref: "#/components/schemas/Time"}
        rule: {type: string, description: The name of the write rule that the held write violates.}
        check: {enum: [roles.create, roles.update, roles.delete, fields, lockedWhen, limit], description: The violated part of rule.}
    WritePolicy:
      type: object
      required: [version, mode, tokenRoles, rules]
      properties:
        version: {type: integer, format: int64, description: 0 if the node has no policy.}
        mode: {enum: [enforce, report]}
        tokenRoles: {type: array, items: {type: string}, description: The roles in the caller's token.}
        rules: {type: array, items: {$ref: "#/components/schemas/WriteRule"}}
    WriteRule:
      type: object
      required: [name, recordPrefix]
      properties:
        name: {type: string}
        recordPrefix: {type: string}
        roles:
          type: object
          description: An absent action needs no role.
          properties:
            create: {type: array, items: {type: string}}
            update: {type: array, items: {type: string}}
            delete: {type: array, items: {type: string}}
        fields: {type: object, additionalProperties: true, description: The JSON Schema of each field.}
        lockedWhen:
          type: object
          required: [field, equals]
          properties:
            field: {type: string}
            equals: {type: [string, number, boolean]}
    WriteQueries:
      type: object
      required: [writes]
      properties:
        writes: {type: array, maxItems: 5000, items: {$ref: "#/components/schemas/WriteQuery"}}
      examples:
        - {writes: [{patient: p1, key: k2, records: [chart]}]}
    WriteQuery:
      type: object
      required: [patient, key]
      properties:
        patient: {$ref: "#/components/schemas/Id"}
        key: {$ref: "#/components/schemas/Id"}
        records: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Pull:
      type: object
      properties:
        cursor: {type: [string, "null"]}
        from: {enum: [head]}
        maxBytes: {type: integer, minimum: 1024, maximum: 8388608}
        waitSeconds: {type: integer, minimum: 0, maximum: 300}
        follow: {type: boolean}
        store: {$ref: "#/components/schemas/Id"}
        isErasurePending: {type: boolean}
        isSinglePage: {type: boolean}
        uploadPatients: {type: array, minItems: 1, maxItems: 32, uniqueItems: true, items: {$ref: "#/components/schemas/Id"}}
        priorityPatients: {type: array, minItems: 1, maxItems: 64, uniqueItems: true, items: {$ref: "#/components/schemas/Id"}}
        user: {$ref: "#/components/schemas/IdentityId"}
        device: {$ref: "#/components/schemas/IdentityId"}
      examples:
        - {cursor: null, maxBytes: 1048576, waitSeconds: 0}
    Page:
      type: object
      required: [events, cursor, hasMore]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: [string, "null"]}
        hasMore: {type: boolean}
    Event:
      oneOf:
        - $ref: "#/components/schemas/RemoveEvent"
        - $ref: "#/components/schemas/ResyncEvent"
        - $ref: "#/components/schemas/StateEvent"
        - $ref: "#/components/schemas/ChangeEvent"
        - $ref: "#/components/schemas/PriorityEvent"
    PriorityEvent:
      type: object
      required: [type, current, skipped]
      properties:
        type: {enum: [priority]}
        current: {type: array, items: {$ref: "#/components/schemas/Id"}}
        skipped: {type: array, items: {$ref: "#/components/schemas/Id"}}
    RemoveEvent:
      type: object
      required: [type, scope, reason]
      properties:
        type: {enum: [remove]}
        scope: {enum: [team, patient, record]}
        reason: {enum: [membership_revoked, device_revoked, access_revoked, purged]}
        patient: {$ref: "#/components/schemas/Id"}
        record: {$ref: "#/components/schemas/Id"}
    ResyncEvent:
      type: object
      required: [type, scope, reason, detail]
      properties:
        type: {enum: [resync]}
        scope: {enum: [team, changed_patients, patient]}
        reason: {enum: [initial_sync, cursor_invalid, history_changed, membership_changed,
          tombstone_horizon_passed, access_gained]}
        detail: {type: string}
        patient: {$ref: "#/components/schemas/Id"}
    StateEvent:
      type: object
      required: [type, patient, version, first, last, records]
      properties:
        type: {enum: [state]}
        patient: {$ref: "#/components/schemas/Id"}
        version: {type: integer, format: int64}
        first: {type: boolean}
        last: {type: boolean}
        throughVersion: {type: integer, format: int64}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
    ChangeEvent:
      type: object
      required: [type, patient, version, user, committedAt, operations]
      properties:
        type: {enum: [change]}
        patient: {$ref: "#/components/schemas/Id"}
        version: {type: integer, format: int64}
        user: {type: string}
        committedAt: {$ref: "#/components/schemas/Time"}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
    Record:
      type: object
      required: [record, fields]
      properties:
        record: {$ref: "#/components/schemas/Id"}
        fields: {$ref: "#/components/schemas/Fields"}
    TeamList:
      type: object
      required: [teams, next]
      properties:
        teams: {type: array, items: {$ref: "#/components/schemas/Team"}}
        next: {type: [string, "null"]}
    Team:
      type: object
      required: [team, partition]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        partition: {type: integer}
    Membership:
      type: object
      properties:
        sourceVersion: {type: integer, format: int64, minimum: 0}
      examples:
        - {sourceVersion: 7}
    MemberList:
      type: object
      required: [members, next]
      properties:
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        next: {type: [string, "null"]}
    Member:
      type: object
      required: [user, membershipEpoch, revokedDevices]
      properties:
        user: {$ref: "#/components/schemas/IdentityId"}
        membershipEpoch: {type: integer, format: int64}
        revokedDevices: {type: array, items: {$ref: "#/components/schemas/IdentityId"}}
    PatientList:
      type: object
      required: [patients, next]
      properties:
        patients: {type: array, items: {$ref: "#/components/schemas/Patient"}}
        next: {type: [string, "null"]}
    Patient:
      type: object
      required: [patient, teams, assignmentEpoch, version]
      properties:
        patient: {$ref: "#/components/schemas/Id"}
        teams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        assignmentEpoch: {type: integer, format: int64}
        version: {type: integer, format: int64}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
    Assignment:
      type: object
      required: [teams]
      properties:
        teams: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Id"}}
        sourceVersion: {type: integer, format: int64, minimum: 0}
      examples:
        - {teams: [north]}
    UnchangedReason:
      enum: [already_exists, already_set, already_member, not_a_member, already_revoked, already_assigned, outdated_source_version, already_purged,
        no_pending_purges, no_line_imported, no_older_changes, already_in_mode, already_lost,
        already_committed, already_declared, already_open, rotation_in_progress]
    CallResult:
      type: object
      required: [changed]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
    MembershipResult:
      type: object
      required: [changed, isMember]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        isMember: {type: boolean}
        isSuspended: {const: true, description: The user becomes a member when the suspension ends.}
    SuspensionResult:
      type: object
      required: [changed, affectedTeams]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        affectedTeams: {type: array, items: {$ref: "#/components/schemas/Id"}}
    User:
      type: object
      required: [user, teams, formerTeams, isSuspended, suspendedTeams, revokedDevices, devices]
      properties:
        user: {$ref: "#/components/schemas/IdentityId"}
        teams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        formerTeams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        isSuspended: {type: boolean}
        suspendedTeams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        revokedDevices: {type: array, items: {$ref: "#/components/schemas/IdentityId"}}
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    DeviceReport:
      type: object
      required: [device, isRevoked, devices]
      properties:
        device: {$ref: "#/components/schemas/IdentityId"}
        isRevoked: {type: boolean, description: Whether it is revoked for all users.}
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    UnavailablePartitions:
      description: With allowPartial, the partitions whose items this page lacks.
      type: array
      items: {type: integer}
    DirectoryList:
      type: object
      required: [patients, next]
      properties:
        patients:
          type: array
          items:
            type: object
            required: [patient, teams, assignmentEpoch, hasLegalHold]
            properties:
              patient: {$ref: "#/components/schemas/Id"}
              teams: {type: array, items: {$ref: "#/components/schemas/Id"}}
              assignmentEpoch: {type: integer, format: int64}
              hasLegalHold: {type: boolean}
        next: {type: [string, "null"]}
        unavailablePartitions: {$ref: "#/components/schemas/UnavailablePartitions"}
    LegalHoldRequest:
      type: object
      properties:
        reference: {type: string, maxLength: 256}
      examples:
        - {reference: matter-17}
    LegalHoldRelease:
      type: object
      properties:
        placedAt: {$ref: "#/components/schemas/Time"}
      examples:
        - {}
    LegalHoldStatus:
      type: object
      required: [legalHold, isPurged]
      properties:
        isPurged: {type: boolean}
        legalHold:
          type: [object, "null"]
          required: [actor, placedAt, reference]
          properties:
            actor: {$ref: "#/components/schemas/IdentityId"}
            placedAt: {$ref: "#/components/schemas/Time"}
            reference: {type: [string, "null"]}
    DeviceRevocation:
      type: object
      required: [changed, wasSeen]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        wasSeen: {type: boolean}
    SkippedLine:
      type: object
      required: [line, patient, reason]
      properties:
        line: {type: integer}
        patient: {$ref: "#/components/schemas/Id"}
        reason: {enum: [already_exists]}
    AssignmentResult:
      type: object
      required: [changed, assignmentEpoch, created, teams]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        created: {type: boolean}
        teams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        assignmentEpoch: {type: integer, format: int64}
    PendingDevices:
      type: object
      required: [pendingDevices]
      properties:
        pendingDevices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    DeviceList:
      type: object
      required: [devices, next]
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
        next: {type: [string, "null"]}
    Device:
      type: object
      required: [team, user, device, store, client, lastSyncAt, missingChangeCount]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        user: {$ref: "#/components/schemas/IdentityId"}
        device: {$ref: "#/components/schemas/IdentityId"}
        store: {type: [string, "null"]}
        client: {type: [string, "null"], description: The Epochsync-Client header of the last pull.}
        lastSyncAt: {$ref: "#/components/schemas/Time"}
        missingChangeCount:
          type: [integer, "null"]
          description: >-
            The changes of the team that followed the store's cursor at lastSyncAt. Null for a pull
            without a valid cursor, during a resync of the team, and before feature level 6.
    AwaitingWrites:
      type: object
      required: [count, held]
      properties:
        count: {type: integer}
        held: {type: array, items: {$ref: "#/components/schemas/HeldWrite"}}
    Session:
      type: object
      required: [user, scopes, reviewTeams, nodeUrls]
      properties:
        user: {type: string}
        scopes: {type: array, items: {type: string}}
        reviewTeams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        nodeUrls: {type: array, items: {type: string}}
    TeamQueues:
      type: object
      required: [teams, total]
      properties:
        total: {type: integer, format: int64}
        teams: {type: array, items: {$ref: "#/components/schemas/TeamQueue"}}
    TeamQueue:
      type: object
      required: [team, count, oldestHeldAt]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        count: {type: integer, format: int64}
        oldestHeldAt: {$ref: "#/components/schemas/Time"}
    HeldWriteList:
      type: object
      required: [held, next]
      properties:
        held: {type: array, items: {$ref: "#/components/schemas/HeldWrite"}}
        next: {type: [string, "null"]}
        unavailablePartitions: {$ref: "#/components/schemas/UnavailablePartitions"}
    HeldWrite:
      type: object
      required: [patient, key, user, device, reason, status, heldAt]
      properties:
        patient: {$ref: "#/components/schemas/Id"}
        key: {$ref: "#/components/schemas/Id"}
        user: {$ref: "#/components/schemas/IdentityId"}
        device: {type: string}
        reason: {enum: [access_revoked, device_revoked, record_deleted, record_not_found, key_expired, conflict, record_purged,
          depends_on_held, base_lost, unconfirmed_replay, rule_violation, discarded]}
        status: {enum: [held, discarded]}
        heldAt: {$ref: "#/components/schemas/Time"}
        admissionTeam: {$ref: "#/components/schemas/Id"}
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}, description: Only in the list of its author's tablet.}
        history: {type: string, description: Identifies the versions of the review across restores.}
        discardedBy: {$ref: "#/components/schemas/IdentityId"}
        discardedAt: {$ref: "#/components/schemas/Time"}
        isCopied: {type: boolean, description: Whether a reviewer has copied the discarded write into the chart.}
        baseVersion: {type: integer, format: int64}
        version: {type: integer, format: int64}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        group: {type: array, items: {$ref: "#/components/schemas/GroupWrite"}}
        records: {type: array, items: {$ref: "#/components/schemas/ReviewedRecord"}}
    GroupWrite:
      type: object
      required: [key, user, device, reason, heldAt, baseVersion, operations, dependsOn, missingDependencies, action, conflicts, overwrites]
      properties:
        key: {$ref: "#/components/schemas/Id"}
        user: {$ref: "#/components/schemas/IdentityId"}
        device: {type: string}
        reason: {enum: [access_revoked, device_revoked, record_deleted, record_not_found, key_expired, conflict, record_purged,
          depends_on_held, base_lost, unconfirmed_replay, rule_violation]}
        heldAt: {$ref: "#/components/schemas/Time"}
        baseVersion: {type: integer, format: int64}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        dependsOn: {type: array, items: {$ref: "#/components/schemas/Id"}}
        missingDependencies: {type: array, items: {$ref: "#/components/schemas/Id"}}
        action: {enum: [release, copy]}
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
        overwrites: {type: array, items: {$ref: "#/components/schemas/Conflict"}, description: The unseen values that its overwriteFields replace.}
    ReviewedRecord:
      type: object
      required: [record, current, result]
      properties:
        record: {$ref: "#/components/schemas/Id"}
        current: {type: [object, "null"], description: Null if the record does not exist.}
        result: {type: [object, "null"], description: The record after a release.}
        isDeleted: {const: true, description: Present if current is null because the record was deleted.}
    Release:
      type: object
      properties:
        onConflict: {enum: [overwrite]}
        version: {type: integer, format: int64, minimum: 0, description: The reviewed patient version. A later change of a reviewed record gets 409. Required for overwrite.}
        history: {type: string, description: The history of the review. Required with version after a declared restore.}
      examples:
        - {}
    JointRelease:
      type: object
      required: [keys]
      properties:
        keys: {type: array, minItems: 1, maxItems: 100000, items: {$ref: "#/components/schemas/Id"}}
        onConflict: {enum: [overwrite]}
        version: {type: integer, format: int64, minimum: 0, description: The reviewed patient version. A later change of a reviewed record gets 409. Required for overwrite.}
        history: {type: string, description: The history of the review. Required with version after a declared restore.}
      examples:
        - {keys: [k2, k3], onConflict: overwrite, version: 6, history: 0-41-5c1f09ab}
    JointDiscard:
      type: object
      required: [keys]
      properties:
        keys: {type: array, minItems: 1, maxItems: 100000, items: {$ref: "#/components/schemas/Id"}}
      examples:
        - {keys: [k2, k3]}
    ImportLine:
      type: object
      required: [patient, teams]
      properties:
        patient: {$ref: "#/components/schemas/Id"}
        teams: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Id"}}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
      examples:
        - {patient: p3, teams: [north], records: [{record: chart, fields: {pulse: 64}}]}
    ImportResult:
      type: object
      required: [changed, created, existing, errors, filled, filledLines, skipped]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        filled: {type: integer}
        filledLines: {type: array, items: {type: integer}}
        skipped: {type: array, items: {$ref: "#/components/schemas/SkippedLine"}}
        created: {type: integer}
        existing: {type: integer}
        errors: {type: array, items: {$ref: "#/components/schemas/ImportError"}}
    ImportError:
      type: object
      required: [line, detail]
      properties:
        line: {type: integer}
        detail: {type: string}
    Batch:
      type: object
      required: [requests]
      properties:
        requests: {type: array, maxItems: 5000, items: {$ref: "#/components/schemas/BatchRequest"}}
      examples:
        - {requests: [{method: PUT, path: /v1/admin/patients/p1/teams, body: {teams: [north]}}]}
    BatchRequest:
      type: object
      required: [method, path]
      properties:
        method: {enum: [PUT, POST, DELETE]}
        path: {type: string}
        body: {type: object}
    BatchResult:
      type: object
      required: [responses]
      properties:
        responses: {type: array, items: {$ref: "#/components/schemas/BatchResponse"}}
    BatchResponse:
      type: object
      required: [status, body]
      properties:
        status: {type: integer}
        body: {type: object}
    PurgeRequest:
      type: object
      required: [scope, patient]
      properties:
        scope: {enum: [patient, records, write]}
        patient: {$ref: "#/components/schemas/Id"}
        records: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}}
        key: {$ref: "#/components/schemas/Id"}
        reference: {type: string}
      examples:
        - {scope: records, patient: p1, records: [visit-2], reference: case-81}
    PurgeResult:
      type: object
      required: [changed, purge, status, missingRecords]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        missingRecords: {type: array, items: {$ref: "#/components/schemas/Id"}}
        purge: {$ref: "#/components/schemas/Id"}
        status: {enum: [fenced]}
    PurgePreview:
      type: object
      required: [changed, missingRecords]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        missingRecords: {type: array, items: {$ref: "#/components/schemas/Id"}}
    PurgeList:
      type: object
      required: [purges, next, total]
      properties:
        total: {type: integer, format: int64}
        purges: {type: array, items: {$ref: "#/components/schemas/Purge"}}
        next: {type: [string, "null"]}
        unavailablePartitions: {$ref: "#/components/schemas/UnavailablePartitions"}
    Purge:
      type: object
      required: [purge, scope, patient, records, status, actor, reference, fencedAt, erasedAt]
      properties:
        purge: {$ref: "#/components/schemas/Id"}
        scope: {enum: [patient, records, write]}
        patient: {$ref: "#/components/schemas/Id"}
        records: {type: array, items: {$ref: "#/components/schemas/Id"}}
        key: {$ref: "#/components/schemas/Id"}
        missingRecords: {type: array, items: {$ref: "#/components/schemas/Id"}}
        status: {enum: [fenced, erased]}
        actor: {$ref: "#/components/schemas/IdentityId"}
        reference: {type: [string, "null"]}
        fencedAt: {$ref: "#/components/schemas/Time"}
        erasedAt: {anyOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]}
        backupsExpireAt: {type: [string, "null"], format: date-time, description: When the last backup that can have the data expires.}
        attachmentsDeletedAt: {type: [string, "null"], format: date-time, description: When the file store had no attachment of the purged records any more.}
        pendingReplicas: {type: array, items: {type: integer}}
        pendingDevices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    ReferenceDocument:
      type: object
      required: [version, content]
      properties:
        version: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
        content: {description: Any value but null.}
      examples:
        - {version: 1, content: [{name: warfarin}]}
    ReferenceSummary:
      type: object
      required: [name, version, bytes]
      properties:
        name: {$ref: "#/components/schemas/Id"}
        version: {type: integer, format: int64}
        bytes: {type: integer, description: The size before compression.}
    ReferenceList:
      type: object
      required: [collections]
      properties:
        collections: {type: array, items: {$ref: "#/components/schemas/ReferenceSummary"}}
    ChunkList:
      type: object
      required: [chunkCount, chunks]
      properties:
        chunkCount: {type: integer}
        chunks: {type: array, items: {type: integer}, description: The indexes of the stored chunks.}
    StoredChunk:
      type: object
      required: [index]
      properties:
        index: {type: integer}
    AttachmentDeletion:
      type: object
      required: [isEnabled]
      properties:
        isEnabled: {type: boolean}
    SweepResult:
      type: object
      required: [changed, pendingPurges]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        pendingPurges: {type: integer, format: int64}
    AuditEventList:
      type: object
      required: [events, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
        next: {type: [string, "null"]}
        unavailablePartitions: {$ref: "#/components/schemas/UnavailablePartitions"}
    AuditEvent:
      type: object
      required: [at, actor, action, patient, user, teams, records, device, key, purge]
      properties:
        at: {$ref: "#/components/schemas/Time"}
        actor: {$ref: "#/components/schemas/IdentityId"}
        action: {enum: [patient_created, patient_assigned, patient_purged, records_purged, membership_granted,
          membership_revoked, device_revoked, late_notes_enabled, late_notes_disabled, late_note_accepted,
          held_write_released, held_write_discarded, admission_requested,
          discarded_write_purged, user_suspended, user_resumed, legal_hold_placed, legal_hold_released,
          review_scope_revoked]}
        patient: {type: [string, "null"]}
        user: {type: [string, "null"]}
        teams: {type: array, items: {$ref: "#/components/schemas/Id"}}
        records: {type: array, items: {$ref: "#/components/schemas/Id"}}
        device: {type: [string, "null"]}
        key: {type: [string, "null"]}
        purge: {type: [string, "null"]}
    CursorQuery:
      type: object
      required: [team, user, cursor]
      properties:
        team: {$ref: "#/components/schemas/Id"}
        user: {$ref: "#/components/schemas/IdentityId"}
        device: {$ref: "#/components/schemas/IdentityId"}
        cursor: {type: string}
      examples:
        - {team: north, user: nurse, cursor: opaque}
    CursorExplanation:
      type: object
      required: [cursor, current, nextPull]
      properties:
        cursor: {anyOf: [{$ref: "#/components/schemas/CursorStamps"}, {type: "null"}]}
        current: {anyOf: [{$ref: "#/components/schemas/CursorStamps"}, {type: "null"}]}
        nextPull: {$ref: "#/components/schemas/NextPull"}
    CursorStamps:
      type: object
      required: [membershipEpoch, accessEpoch, offset, tombstoneHorizon]
      properties:
        membershipEpoch: {type: integer, format: int64}
        accessEpoch: {type: integer, format: int64}
        offset: {type: integer, format: int64}
        tombstoneHorizon: {type: integer, format: int64}
    NextPull:
      type: object
      required: [action, reason, detail, backlog]
      properties:
        action: {enum: [remove_team, resync, continue_resync, catch_up, none]}
        reason: {type: [string, "null"]}
        detail: {type: [string, "null"]}
        backlog: {$ref: "#/components/schemas/Backlog"}
    Backlog:
      type: object
      required: [removalCount, gainedPatientCount, changeCount]
      properties:
        removalCount: {type: integer, format: int64}
        gainedPatientCount: {type: integer, format: int64}
        changeCount: {type: integer, format: int64}
    BackupReport:
      type: object
      required: [target, archivedThrough, backups]
      properties:
        target: {type: string, maxLength: 2048}
        archivedThrough: {type: string, format: date-time}
        backups:
          type: array
          description: An empty list removes the target. Any other keeps the earlier backups that expire in over a minute.
          items:
            type: object
            required: [startedAt, expiresAt]
            properties:
              startedAt: {type: string, format: date-time}
              expiresAt: {type: string, format: date-time}
      examples: [{target: /backups, archivedThrough: "2027-03-02T06:41:09Z", backups: []}]
    ExportStart:
      type: object
      required: [streams]
      properties:
        streams:
          type: array
          items:
            type: object
            required: [cursor, replicas]
            properties:
              cursor: {type: string}
              replicas: {type: array, items: {type: string}}
    ExportRequest:
      type: object
      required: [cursor]
      additionalProperties: false
      properties:
        cursor: {type: string}
        maxBytes: {type: integer, minimum: 1024, maximum: 8388608}
        waitSeconds: {type: integer, minimum: 0, maximum: 60}
      examples: [{cursor: AQEx, waitSeconds: 10}]
    ExportPage:
      type: object
      required: [events, cursor, replicas, isSnapshot, heartbeat]
      properties:
        events:
          type: array
          items:
            type: object
            description: docs/reference/export.md has the members of each type.
            required: [type]
            properties:
              type: {enum: [state, created, change, held, discarded, release_refused, record_purged, write_purged, redacted, patient_access, user_access, purge, audit]}
        cursor: {type: [string, "null"]}
        replicas: {type: array, items: {type: string}}
        isSnapshot: {type: boolean}
        heartbeat: {type: [string, "null"], format: date-time}
    Truncation:
      type: object
      required: [before]
      properties:
        before: {$ref: "#/components/schemas/Time"}
      examples:
        - {before: "2020-01-01T00:00:00Z"}
    FeatureLevel:
      type: object
      required: [level]
      properties:
        level: {type: integer, minimum: 1}
      examples:
        - {level: 6}
    Cluster:
      type: object
      required: [clusterId, isCurrent, reportingNode, isSettled, replicationFactor, teamCount, signingKeyId, featureLevel, history, isClosed, warnings, nodes, controller, partitions]
      properties:
        clusterId: {type: string}
        isCurrent: {type: boolean}
        reportingNode: {type: integer}
        isSettled: {type: boolean}
        replicationFactor: {type: integer}
        teamCount: {type: integer}
        signingKeyId: {type: integer}
        featureLevel: {type: integer}
        history: {type: string}
        isClosed: {type: boolean}
        warnings: {type: array, items: {type: string}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        controller: {$ref: "#/components/schemas/RaftGroup"}
        partitions: {type: array, items: {$ref: "#/components/schemas/RaftGroup"}}
    Node:
      type: object
      required: [id, peerAddress, clientUrl, zone, mode, health, replicaCount, leaderCount, loadPerSecond, version, minFeatureLevel, maxFeatureLevel, requestMillis, cpuPressurePercent, history]
      properties:
        id: {type: integer}
        peerAddress: {type: string}
        clientUrl: {type: string}
        zone: {type: string}
        mode: {enum: [active, spare, draining, removing, removed]}
        health: {enum: [up, stopping, down, dead, unknown, lost]}
        replicaCount: {type: integer}
        leaderCount: {type: integer}
        loadPerSecond: {type: integer, format: int64}
        version: {type: string, description: Empty if the node has not reported.}
        minFeatureLevel: {type: integer, description: 0 if the node has not reported.}
        maxFeatureLevel: {type: integer}
        requestMillis: {type: integer, format: int64, description: "The median latency of the node's latest live pushes, or 0."}
        cpuPressurePercent: {type: integer, description: "The time in which its request threads ran or waited for a core, as a share of its cores."}
        slowReason: {type: [string, "null"], description: Why the node has a reduced speed and leads fewer partitions.}
        history:
          type: array
          description: The highest values of each 5 s in the last 5 minutes, oldest first.
          items:
            type: object
            required: [requestMillis, cpuPressurePercent]
            properties:
              requestMillis: {type: integer, format: int64}
              cpuPressurePercent: {type: integer}
    RaftGroup:
      type: object
      required: [id, leader, teamCount, replicas]
      properties:
        id: {type: integer}
        leader: {type: integer}
        teamCount: {type: integer}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      required: [node, role, appliedIndex, lag, waitingFor, isCaughtUp]
      properties:
        node: {type: integer}
        role: {enum: [leader, follower, learner]}
        appliedIndex: {type: integer, format: int64}
        lag: {type: integer, format: int64}
        waitingFor: {type: [string, "null"]}
        isCaughtUp: {type: boolean}
    Replacement:
      type: object
      required: [replacement]
      properties:
        replacement: {type: integer}
      examples:
        - {replacement: 3}
    LossAssessment:
      type: object
      required: [node, confirmation, groups]
      properties:
        node: {type: integer}
        confirmation: {type: string, description: Changes with the risk of any group}
        groups:
          type: array
          items:
            type: object
            required: [id, teamCount, risk, lastIndex, currentNodes, restartedNodes, emptyNodes, unreachableNodes]
            properties:
              id: {type: integer, description: "The partition, or -1 for the controller"}
              teamCount: {type: integer}
              risk: {enum: [none, if_disk_is_old, majority_lost]}
              lastIndex: {type: integer, format: int64, description: The highest log index of a remaining replica}
              currentNodes: {type: array, items: {type: integer}}
              restartedNodes: {type: array, items: {type: integer}}
              emptyNodes: {type: array, items: {type: integer}}
              unreachableNodes: {type: array, items: {type: integer}}
    LossDeclaration:
      type: object
      required: [confirmation]
      properties:
        confirmation: {type: string, description: From the node's loss assessment}
      examples:
        - {confirmation: 5c1f09ab}
    CursorKey:
      type: object
      required: [changed, keyId]
      properties:
        changed: {type: boolean}
        reason: {$ref: "#/components/schemas/UnchangedReason"}
        keyId: {type: integer}
    Health:
      type: object
      required: [status]
      properties:
        status: {enum: [live, ready]}

# RuleModel states the same rules.
version: 1
rules:
  - recordPrefix: visit
    roles: {update: [nurse], delete: [nurse]}
    lockedWhen: {field: flag, equals: false}
  - recordPrefix: visit1
    roles: {create: [nurse], delete: []}
    fields: {field2: false, field1: {maxLength: 100}}

# A policy for benchmarks: 50 rules, with roles and a schema for every field that the workloads write.
# epochsync bench WORKLOAD.yaml --policy workloads/policies/fifty-rules.yaml --roles nurse
# It permits all their writes. The other prefixes are longer, so a search tries them first.
version: 1
rules:
  - recordPrefix: chart
    roles: &roles {create: [nurse, aide], update: [nurse], delete: [nurse]}
    fields: &fields
      status: &text {type: string, minLength: 0, maxLength: 1000000}
      note: *text
      pulse: *text
      timeIn: *text
      timeOut: *text
      systolic: *text
      diastolic: *text
      pain: *text
      temperature: *text
      oxygen: *text
      weight: *text
      medication: *text
      wound: *text
      mobility: *text
      glucose: *text
      respiration: *text
      mood: *text
      diet: *text
      sleep: *text
      fallRisk: *text
      edema: *text
      skin: *text
      caregiver: *text
      supplies: *text
      goals: *text
      teaching: *text
      orders: *text
      allergies: *text
      mileage: *text
      signature: *text
      followUp: *text
      summary: *text
  - {recordPrefix: visit-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form01-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form02-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form03-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form04-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form05-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form06-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form07-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form08-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form09-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form10-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form11-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form12-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form13-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form14-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form15-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form16-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form17-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form18-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form19-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form20-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form21-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form22-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form23-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form24-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form25-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form26-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form27-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form28-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form29-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form30-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form31-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form32-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form33-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form34-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form35-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form36-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form37-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form38-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form39-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form40-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form41-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form42-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form43-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form44-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form45-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form46-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form47-, roles: *roles, fields: *fields}
  - {recordPrefix: visit-form48-, roles: *roles, fields: *fields}

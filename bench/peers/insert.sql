\set team random(0, :last_team)
\set patient random(0, :last_patient)
INSERT INTO change VALUES (:team, nextval('change_seq'), :patient, :body);

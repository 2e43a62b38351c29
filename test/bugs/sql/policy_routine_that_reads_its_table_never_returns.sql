-- The routine of a policy reads the policy's table, and the first condition ends that recursion.
CREATE ROLE profile_reader;
GRANT profile_reader TO CURRENT_USER;
CREATE TABLE profile (id int PRIMARY KEY, team_id int, guest_team_id int);
INSERT INTO profile VALUES (1, 1, NULL), (2, 1, NULL), (3, 2, 1), (4, 2, NULL);
CREATE FUNCTION get_user_id() RETURNS int LANGUAGE sql STABLE AS $$ SELECT current_setting('app.user_id')::int $$;
CREATE FUNCTION get_team_id() RETURNS int LANGUAGE sql STABLE AS 'SELECT team_id FROM profile WHERE id = get_user_id()';
ALTER TABLE profile ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_team ON profile USING (id = get_user_id() OR team_id = (SELECT get_team_id()) OR guest_team_id = (SELECT get_team_id()));
GRANT SELECT ON profile TO profile_reader;
SET statement_timeout = '1min';
BEGIN;
SET LOCAL ROLE profile_reader;
SET LOCAL app.user_id = 1;
SELECT id FROM profile ORDER BY id;
COMMIT;

-- PostgreSQL runs both loops. baltradb gives 0A000 for the one that keeps another role until its next row (docs/sql.md).
CREATE ROLE alice;
CREATE ROLE bob;
GRANT alice, bob TO CURRENT_USER;
CREATE SCHEMA tenant_1 AUTHORIZATION alice;
CREATE SCHEMA tenant_2 AUTHORIZATION bob;
CREATE PROCEDURE create_notes(resets_role bool) LANGUAGE plpgsql AS $$
DECLARE tenants CURSOR FOR SELECT nspname, pg_get_userbyid(nspowner) AS owner FROM pg_namespace WHERE nspname LIKE 'tenant%';
BEGIN
  FOR tenant IN tenants LOOP
    EXECUTE format('SET LOCAL ROLE %I', tenant.owner);
    EXECUTE format('CREATE TABLE %I.note (id int PRIMARY KEY)', tenant.nspname);
    IF resets_role THEN RESET ROLE; END IF;
  END LOOP;
END $$;
CALL create_notes(false);
CALL create_notes(true);
SELECT tableowner FROM pg_tables WHERE tablename = 'note' ORDER BY 1;

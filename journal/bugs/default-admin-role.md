# A credential with an arbitrary name got the admin role

- **Found by:** a model reading [the decisions on roles](../credential-roles.md).
- **Symptom:** `credentials create hv7`, meant for a gateway, issued a credential that could delete every volume.
- **Cause:** The default kept the commands of 0.1.0 working, which have no role and use any name.
- **Fix:** A name other than `ROLE`, `ROLE-NUMBER` and `client` needs `--role`.
- **Test:** `test_name_without_a_role_gets_no_credentials`.
- **Cost:** Scripts that use other names must add the option.

# An online resize let a displaced guest write again

- **Found by:** a model testing the relays.
- **Symptom:** After another attach, `guest resize` let a displaced guest of the unnamed export
  overwrite and fence its replacement.
- **Cause:** The relay kept a process's URI only for a connection that replaced an ended one. A resize
  opens the new connection first, which therefore got the newest URI.
- **Fix:** Every connection of a process to the unnamed export uses the URI that it already has,
  until the process closes its last connection with `DISC`.
- **Test:** `test_displaced_guest_stays_displaced_after_a_guest_resize`.
- **Cost:** A process must close the disk to get a later URI.
- **Changed test:** `test_guest_does_not_start_with_displaced_settings` opened the returning guest
  in the displaced guest's process, as a resize does. It now starts another process.

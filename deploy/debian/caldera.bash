# shellcheck shell=bash
# Completes the commands and options of caldera, which it reads from the output of --help.

# Prints the names in the section "Commands:" of the help text on stdin.
_caldera_list_commands() {
  awk '/^[^ ]/ { is_listed = $0 == "Commands:" } is_listed && /^  [a-z]/ { print $1 }'
}

_caldera_complete_word() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("$1") help word candidates
  help=$("$1" --help)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _caldera_list_commands <<<"$help" | grep -qxF -- "$word"; then
      command+=("$word")
      help=$("${command[@]}" --help)
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$(sed -nE 's/^  (-[a-z],)?(--[a-z-]+).*/\2/p' <<<"$help")
  elif [[ ${COMP_WORDS[COMP_CWORD - 1]} != --config ]]; then
    candidates=$(_caldera_list_commands <<<"$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _caldera_complete_word caldera

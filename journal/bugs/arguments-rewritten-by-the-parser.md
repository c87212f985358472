# `list ++` and `reload []` applied to everything

CLI11 2.1 ends a subcommand at `++`, expands `[a,b]` for list options, hands the arguments after a surplus `--` back to the parent command, and reads `-hot` as `-h`. None has a switch.

Refusing those arguments would have left valid keys unusable, and patching each rule would miss the next one: later versions also rewrite `{}` and quotes. One pass now finds every value and puts a NUL before it, which
no argument can contain and no rule of CLI11 matches. A transform on each option removes it.

**Test:** `test_key_that_resembles_syntax_is_taken_literally`.

"""Finds the statements that end a transaction, as PostgreSQL would read a text."""

import re

# To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
LETTER = r"[^\x00-@\[-^`{-\x7f]"
ESCAPING = r"'(?:[^'\\]|\\.|'(?:\s|--[^\r\n]*[\r\n])*')*'"
# By the setting `standard_conforming_strings`.
TOKENS = {
    is_standard: re.compile(
        rf"""--[^\r\n]*|/\*|[eE]{ESCAPING}|{string}|"[^"]*"|;"""
        rf"|\$(?:{LETTER}(?:{LETTER}|\d)*)?\$|{LETTER}(?:{LETTER}|[\d$])*",
        re.DOTALL | re.ASCII,
    )
    for is_standard, string in ((True, "'[^']*'"), (False, ESCAPING))
}
COMMENT_MARK = re.compile(r"/\*|\*/")
ENDING = re.compile(
    r"; (abort|commit|end|prepare transaction|rollback(?!( work| transaction)? to )) ", re.I
)


def ends_a_transaction(query: str, has_standard_strings: bool) -> bool:
    words, at = [";"], 0
    while token := TOKENS[has_standard_strings].search(query, at):
        text, at = token[0], token.end()
        if text == "/*":
            depth = 1
            while depth and (mark := COMMENT_MARK.search(query, at)):
                depth, at = depth + (1 if mark[0] == "/*" else -1), mark.end()
        elif text[0] == "$":
            at = max(at, query.find(text, at) + len(text))
        elif text[0] != "-" and text[-1] not in "'\"":
            words.append(text)
    return bool(ENDING.search(" ".join(words) + " "))

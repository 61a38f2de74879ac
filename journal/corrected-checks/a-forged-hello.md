# A script that forged an outdated hello

`testing/defects/store-node-stalls-coordinators.py` poses as a store node. A hello has since gained the mark of a layout and a ticket, so the coordinators refused the script's, and it gave no verdict.
It now copies the end of the coordinator's own hello, as it already copied the beginning. Its messages, limits and timing are unchanged, so it is as strict. It passes, at 36 MB.

**An independent check** read the change and found it as strict. The script still gives no verdict unless a coordinator accepts the hello.

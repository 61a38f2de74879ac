# A replaced machine came back and voted
